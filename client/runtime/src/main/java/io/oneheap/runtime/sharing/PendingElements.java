package io.oneheap.runtime.sharing;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps a thread's buffers in step with the shared arrays they stand for. Not for programs. */
public final class PendingElements {
  /** The current thread's buffers. */
  public interface Buffers {
    boolean exist();

    void writeBack();

    void refresh();
  }

  /** Null until there has been such a buffer. Each thread that needs it sets it itself. */
  private static @Nullable Buffers buffers;

  private PendingElements() {}

  public static void keepInStep(Buffers ofCurrentThread) {
    buffers = ofCurrentThread;
    Shared.node().commitListeners.writeBuffersWith(PendingElements::writeBack);
  }

  /** If so, the thread's sections must run in place. */
  public static boolean mayExist() {
    Buffers present = buffers;
    return present != null && present.exist();
  }

  /** Precedes the read of a whole array, and whatever lets another thread read one. */
  public static void writeBack() {
    Buffers present = buffers;
    if (present != null) {
      present.writeBack();
    }
  }

  /** Follows the program's taking of a shared lock. Like any read, it may throw. */
  public static void refresh() {
    Buffers present = buffers;
    if (present != null) {
      present.refresh();
    }
  }

  /** Runs an atomic body, so that what it puts in buffers is saved or undone with the rest. */
  public static <T extends @Nullable Object> T inBody(Supplier<T> body) {
    refresh();
    T result = ifThrown(body, PendingElements::writeBack);
    writeBack();
    return result;
  }

  /** Runs all of an {@code atomically}, which must undo in the buffers only what its body did. */
  public static <T extends @Nullable Object> T aroundBody(Supplier<T> atomically) {
    writeBack();
    return ifThrown(atomically, PendingElements::refresh);
  }

  private static <T extends @Nullable Object> T ifThrown(Supplier<T> work, Runnable step) {
    try {
      return work.get();
    } catch (Throwable e) {
      try {
        step.run();
      } catch (RuntimeException later) {
        if (!later.equals(e)) {
          e.addSuppressed(later);
        }
      }
      throw e;
    }
  }
}
