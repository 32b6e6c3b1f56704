package io.oneheap.runtime.monitors;

import io.oneheap.HeapException;
import io.oneheap.node.object.Handle;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.jvm.JdkInternals;
import io.oneheap.runtime.sharing.Shared;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One thread's holds on shared explicit locks, oldest first. The JVM leaves a monitor whatever is
 * thrown, and this lets the runtime do the same for an {@code unlock} that its own exception
 * skipped. Not for programs.
 */
public final class ExplicitHolds {
  private record Taken(HeapLock lock, Mode mode, long serial) {}

  private static final ThreadLocal<ExplicitHolds> CURRENT =
      ThreadLocal.withInitial(ExplicitHolds::new);

  /** Spares programs with no such locks the look-up. A thread that takes one has set it itself. */
  private static boolean everTaken;

  private static final int THREAD_GROUPS = 1024;

  /** Gives each count a cache line. */
  private static final int SPACING = 16;

  /**
   * Counts the instances that may have holds, by thread id. Every {@code finally} clause of every
   * library asks, and most threads have none.
   */
  private static final int[] HOLDERS = new int[THREAD_GROUPS * SPACING];

  private static final VarHandle COUNT = MethodHandles.arrayElementVarHandle(int[].class);

  private boolean isCounted;

  private final List<Taken> holds = new ArrayList<>();

  /** Holds that were released for the program, which may yet unlock them itself. */
  private final List<Taken> abandoned = new ArrayList<>();

  private long lastSerial;

  private ExplicitHolds() {}

  public static void add(HeapLock lock, Mode mode) {
    if (!everTaken) {
      everTaken = true;
    }
    ExplicitHolds current = CURRENT.get();
    if (current.holds.isEmpty()) {
      current.abandoned.clear();
    }
    current.count(true);
    current.holds.add(new Taken(lock, mode, ++current.lastSerial));
  }

  /** Notes the program's unlock, and returns false if that hold is already released. */
  public static boolean unlock(HeapLock lock, Mode mode) {
    ExplicitHolds current = CURRENT.get();
    return removeLast(current.holds, lock.handle(), mode)
        || !removeLast(current.abandoned, lock.handle(), mode);
  }

  /** Forgets the latest write hold on a lock, so that only its own unlock releases it. */
  public static void leaveToTaker(Handle lock) {
    removeLast(CURRENT.get().holds, lock, Mode.WRITE);
  }

  private static boolean removeLast(List<Taken> holds, Handle lock, Mode mode) {
    for (int i = holds.size() - 1; i >= 0; i--) {
      if (holds.get(i).mode == mode && holds.get(i).lock.handle().equals(lock)) {
        holds.remove(i);
        return true;
      }
    }
    return false;
  }

  /** Returns a mark that stands for the latest hold, or null if there is none. */
  public static @Nullable Object latest() {
    return everTaken && HOLDERS[ownPlace()] > 0 ? CURRENT.get().last() : null;
  }

  private @Nullable Taken last() {
    count(!holds.isEmpty());
    return holds.isEmpty() ? null : holds.get(holds.size() - 1);
  }

  private void count(boolean mayHold) {
    if (mayHold != isCounted) {
      COUNT.getAndAdd(HOLDERS, ownPlace(), mayHold ? 1 : -1);
      isCounted = mayHold;
    }
  }

  private static int ownPlace() {
    return ((int) JdkInternals.currentThreadId() & (THREAD_GROUPS - 1)) * SPACING;
  }

  /** Forgets the holds of a shipped section that has been undone. The node has released them. */
  public static void forgetAll() {
    if (everTaken) {
      CURRENT.get().holds.clear();
      CURRENT.get().abandoned.clear();
    }
  }

  /** Hides the thread's holds from a speculation, until {@link #resume} is given the result. */
  public static @Nullable ExplicitHolds setAside() {
    ExplicitHolds callers = everTaken ? CURRENT.get() : null;
    if (callers != null) {
      CURRENT.set(new ExplicitHolds());
    }
    return callers;
  }

  public static void resume(@Nullable ExplicitHolds callers) {
    if (callers != null) {
      CURRENT.get().count(false);
      CURRENT.set(callers);
    } else {
      forgetAll();
    }
  }

  static boolean hasAfter(@Nullable Object mark) {
    return latest() instanceof Taken taken && taken.serial >= serialAfter(mark);
  }

  private static long serialAfter(@Nullable Object mark) {
    return mark instanceof Taken taken ? taken.serial + 1 : 0;
  }

  /** Releases the holds taken since a mark, and fails their section. */
  public static void abandonAfter(@Nullable Object mark, HeapException cause) {
    abandon(serialAfter(mark), cause);
  }

  /** Releases the marked hold too. */
  public static void abandonFrom(@Nullable Object mark, HeapException cause) {
    abandon(mark instanceof Taken taken ? taken.serial : 0, cause);
  }

  /** Releases every hold on one lock, and fails their section. */
  public static void abandonAllOf(HeapLock lock, HeapException cause) {
    List<Taken> holds = CURRENT.get().holds;
    for (int i = holds.size() - 1; i >= 0; i--) {
      if (holds.get(i).lock.handle().equals(lock.handle())) {
        abandonAt(i, cause);
      }
    }
  }

  private static void abandon(long firstSerial, HeapException cause) {
    while (latest() instanceof Taken taken && taken.serial >= firstSerial) {
      abandonAt(CURRENT.get().holds.size() - 1, cause);
    }
  }

  @SuppressWarnings("EmptyCatch")
  private static void abandonAt(int index, HeapException cause) {
    ExplicitHolds current = CURRENT.get();
    Taken taken = current.holds.remove(index);
    if (taken.lock.holds(taken.mode) > 0) {
      current.abandoned.add(taken);
      try {
        Shared.node().fail(Shared.node().strand(), cause);
        taken.lock.release(taken.mode);
      } catch (HeapException again) {
        // The exception that is on its way says the same.
      }
    }
  }
}
