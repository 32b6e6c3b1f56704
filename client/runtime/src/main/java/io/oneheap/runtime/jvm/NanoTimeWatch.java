package io.oneheap.runtime.jvm;

import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Tells of a thread's calls of {@link System#nanoTime} in woven code. Not for programs. */
public final class NanoTimeWatch {
  private static final ThreadLocal<@Nullable Runnable> LISTENER = new ThreadLocal<>();

  /** While this is 0, as it nearly always is, a call costs one load. */
  private static final AtomicInteger WATCHES = new AtomicInteger();

  private NanoTimeWatch() {}

  /** Precedes each such call. */
  public static void reading() {
    Runnable listener = WATCHES.getPlain() == 0 ? null : LISTENER.get();
    if (listener != null) {
      LISTENER.remove(); // The listener may itself run woven code.
      try {
        listener.run();
      } finally {
        LISTENER.set(listener);
      }
    }
  }

  /** Runs some work, and the listener before each such call that it makes. */
  public static void during(Runnable work, Runnable listener) {
    WATCHES.incrementAndGet();
    try {
      LISTENER.set(listener);
      work.run();
    } finally {
      LISTENER.remove();
      WATCHES.decrementAndGet();
    }
  }
}
