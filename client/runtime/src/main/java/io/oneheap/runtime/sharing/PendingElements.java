package io.oneheap.runtime.sharing;

import org.jspecify.annotations.Nullable;

/** What a thread has put in buffers that stand for shared arrays. Not for programs. */
public final class PendingElements {
  /** Null until there has been such a buffer. Each thread that needs it sets it itself. */
  private static @Nullable Runnable writer;

  private PendingElements() {}

  public static void writeBackWith(Runnable forCurrentThread) {
    writer = forCurrentThread;
  }

  /** Precedes the read of a whole array, and the hand-over of a task, which may read one. */
  public static void writeBack() {
    Runnable present = writer;
    if (present != null) {
      present.run();
    }
  }
}
