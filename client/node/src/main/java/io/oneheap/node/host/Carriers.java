package io.oneheap.node.host;

import io.oneheap.node.section.Strand;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Keeps virtual threads from being starved of carriers.
 *
 * <p>Before JDK 24, a virtual thread inside {@code synchronized} keeps its carrier while it parks.
 * If it waits for a lock whose holder has no carrier, neither may ever run. So there, as for a real
 * monitor, both the thread that waits for the heap and the holder of a runtime's lock keep theirs.
 */
public final class Carriers {
  private static final boolean MONITORS_PIN = Runtime.version().feature() < 24;
  private static final ThreadLocal<Pin> PINS = ThreadLocal.withInitial(Pin::new);

  /** A monitor that only its own thread enters. */
  private static final class Pin {
    /** Above 0 while the thread is known to be inside some monitor. */
    int depth;
  }

  /** The program's code, with whatever it throws. */
  public interface Work<T extends @Nullable Object, E extends Throwable> {
    T get() throws E;
  }

  private Carriers() {}

  /** Says whether the thread is in a shared monitor's wait, and so cannot give up its carrier. */
  public static void inMonitorWait(boolean waiting) {
    if (mayPin()) {
      PINS.get().depth += waiting ? 1 : -1;
    }
  }

  /**
   * Runs a collection's function under its lock, as the JDK would. See also {@link LooseHolders}.
   */
  public static <T extends @Nullable Object, E extends Throwable> T keeping(Work<T, E> work)
      throws E {
    if (!mayPin()) {
      return work.get();
    }
    Pin pin = PINS.get();
    synchronized (pin) {
      pin.depth++;
      try {
        return work.get();
      } finally {
        pin.depth--;
      }
    }
  }

  /** Has the wake-ups of a strand that another thread made come to this one. */
  public static void takeOver(Strand strand) {
    strand.thread = Thread.currentThread();
  }

  /** Returns whether this thread would give up its carrier if it parked, but not if it waited. */
  static boolean unmountsOnlyByParking() {
    return mayPin() && PINS.get().depth == 0;
  }

  /** Offers the processor to other threads, unless that would give up the carrier. */
  @SuppressWarnings({"ThreadPriorityCheck", "EmptyCatch"}) // Yielding decides only the cost.
  static void giveWay() {
    try {
      if (!mayPin()) {
        Thread.yield();
      }
    } catch (StackOverflowError tooDeepToUnmount) {
      // The caller goes on polling.
    }
  }

  /** Pauses briefly, without giving up the carrier. It may use up the thread's permit to park. */
  static void nap(long nanos) {
    if (mayPin()) {
      synchronized (PINS.get()) {
        LockSupport.parkNanos(nanos);
      }
    } else if (!tryToPark(nanos)) {
      Parker.pause(nanos);
    }
  }

  /** Returns false if this is a virtual thread whose stack the JVM cannot put aside. */
  static boolean tryToPark(long nanos) {
    try {
      if (nanos == Parker.FOREVER) {
        LockSupport.park(); // It sets no timer.
      } else {
        LockSupport.parkNanos(nanos);
      }
      return true;
    } catch (StackOverflowError tooDeepToUnmount) {
      return false;
    }
  }

  /** Returns whether this JDK takes a virtual thread off its carrier inside a monitor too. */
  public static boolean areFreedByAnyWait() {
    return !MONITORS_PIN;
  }

  static boolean mayPin() {
    return MONITORS_PIN && isVirtual();
  }

  static boolean unmountsInAnyWait() {
    return !MONITORS_PIN && isVirtual();
  }

  /** {@code Thread.isVirtual} is newer than JDK 17. */
  static boolean isVirtual() {
    return Thread.currentThread().getClass().getName().equals("java.lang.VirtualThread");
  }
}
