package io.oneheap.node.threads;

import io.oneheap.node.strand.Strand;
import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;

/**
 * Parks and wakes threads in a way that cannot starve virtual threads of carriers.
 *
 * <p>Before JDK 24, a virtual thread inside {@code synchronized} keeps its carrier while it parks.
 * If it waits for a lock that was handed to a thread with no carrier, neither may ever run. So
 * there, as for a real monitor, a thread that waits for the heap keeps its carrier. It sleeps in
 * {@link Object#wait}, for which the JDK adds a spare one.
 */
public final class Carriers {
  private static final boolean MONITORS_PIN = Runtime.version().feature() < 24;
  private static final Map<Thread, Bell> BELLS = Collections.synchronizedMap(new WeakHashMap<>());

  private static final class Bell {
    final Object pin = new Object();
    boolean rung;

    /** Only the bell's own thread uses this. */
    boolean inMonitorWait;
  }

  private Carriers() {}

  /** Says whether the thread is in a shared monitor's wait, and so cannot give up its carrier. */
  public static void inMonitorWait(boolean waiting) {
    if (mayPin(Thread.currentThread())) {
      bellOf(Thread.currentThread()).inMonitorWait = waiting;
    }
  }

  /** Has the wake-ups of a strand that another thread made come to this one. */
  public static void takeOver(Strand strand) {
    strand.thread = Thread.currentThread();
  }

  /** Waits for the heap. Like {@link LockSupport#park}, it may return for no reason. */
  static void park(Object blocker) {
    if (mayPin(Thread.currentThread())) {
      sleep(Long.MAX_VALUE);
    } else {
      LockSupport.park(blocker);
    }
  }

  /** Waits for the program, as for an explicit lock. Thousands may, so they give up carriers. */
  static void parkNanos(Object blocker, long nanos) {
    if (mayPin(Thread.currentThread()) && bellOf(Thread.currentThread()).inMonitorWait) {
      sleep(nanos);
    } else {
      LockSupport.parkNanos(blocker, nanos);
    }
  }

  static void unpark(Thread thread) {
    if (mayPin(thread)) {
      Bell bell = bellOf(thread);
      synchronized (bell) {
        bell.rung = true;
        bell.notifyAll();
      }
    }
    LockSupport.unpark(thread);
  }

  /** Offers the processor to other threads, unless that would give up the carrier. */
  @SuppressWarnings("ThreadPriorityCheck") // Yielding decides only the cost, never the outcome.
  static void giveWay() {
    if (!mayPin(Thread.currentThread())) {
      Thread.yield();
    }
  }

  /** Takes a lock that is only ever held briefly, without giving up the carrier. */
  @SuppressWarnings("LockNotBeforeTry") // The caller unlocks.
  static void lock(Lock mutex) {
    if (mayPin(Thread.currentThread())) {
      synchronized (bellOf(Thread.currentThread()).pin) {
        mutex.lock();
      }
    } else {
      mutex.lock();
    }
  }

  @SuppressWarnings("WaitNotInLoop") // The loop is the caller's.
  private static void sleep(long nanos) {
    Bell bell = bellOf(Thread.currentThread());
    synchronized (bell) {
      try {
        if (!bell.rung) {
          TimeUnit.NANOSECONDS.timedWait(bell, nanos);
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
      bell.rung = false;
    }
  }

  private static Bell bellOf(Thread thread) {
    return BELLS.computeIfAbsent(thread, unused -> new Bell());
  }

  private static boolean mayPin(Thread thread) {
    return MONITORS_PIN && isVirtual(thread);
  }

  /** {@code Thread.isVirtual} is newer than JDK 17. */
  static boolean isVirtual(Thread thread) {
    return thread.getClass().getName().equals("java.lang.VirtualThread");
  }
}
