package io.oneheap.runtime.monitors;

import io.oneheap.HeapException;
import io.oneheap.node.object.Handle;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.sharing.Shared;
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

  static int count(Handle lock, Mode mode) {
    return (int)
        CURRENT.get().holds.stream()
            .filter(taken -> taken.mode == mode && taken.lock.handle().equals(lock))
            .count();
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
    return everTaken ? latestOutOfLine() : null;
  }

  /** Every {@code finally} clause asks, so the build keeps the compiler from inlining this. */
  private static @Nullable Object latestOutOfLine() {
    List<Taken> holds = CURRENT.get().holds;
    return holds.isEmpty() ? null : holds.get(holds.size() - 1);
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
