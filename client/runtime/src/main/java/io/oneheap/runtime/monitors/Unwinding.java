package io.oneheap.runtime.monitors;

import io.oneheap.HeapException;
import io.oneheap.node.api.Node;
import io.oneheap.node.host.Carriers;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Patience;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.sharing.DroppedFrames;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.types.JoinedHeap;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What woven code calls as an exception passes through it. Not for programs.
 *
 * <p>On one JVM, reading or writing a field never throws. Here it can, in the middle of a block or
 * on the way to an {@code unlock}. So when OneHeap's own exception unwinds code, the writes that it
 * cut short are not published, and the explicit locks that it leaves behind are released.
 */
public final class Unwinding {
  private static final int MAX_CAUSES = 16;

  private Unwinding() {}

  /** Starts a {@code finally} clause, or the like, that runs for this exception. */
  public static void beginCleanup(Throwable thrown) {
    HeapException refusal = refusalIn(thrown);
    if (refusal != null) {
      Shared.node().strand().work().beginCleanup(refusal);
    }
  }

  /**
   * Ends that clause. Outer code may yet catch the exception, and go on with its writes.
   *
   * <p>A task's exception knows nothing of what the block that rethrows it has saved. If the clause
   * has left that block's last lock, this tells of that.
   */
  public static void endCleanup(Throwable thrown) {
    HeapException refusal = refusalIn(thrown);
    HeapException told = refusal == null ? null : Shared.node().strand().work().endCleanup(refusal);
    if (told != null) {
      correct(thrown, told);
    }
  }

  /** The program's own exception stays, and a future's wrapper keeps its class. */
  private static void correct(Throwable thrown, HeapException told) {
    if (thrown instanceof HeapException) {
      throw told;
    } else if (thrown.getClass() == CompletionException.class
        && thrown.getCause() instanceof HeapException) {
      throw new CompletionException(told);
    } else if (thrown.getClass() == ExecutionException.class
        && thrown.getCause() instanceof HeapException) {
      throw Unwinding.<RuntimeException>unchecked(new ExecutionException(told));
    }
    thrown.addSuppressed(told);
  }

  /** Throws any exception, as woven code may. */
  @SuppressWarnings("unchecked")
  public static <E extends Throwable> RuntimeException unchecked(Throwable thrown) throws E {
    throw (E) thrown;
  }

  /**
   * A future or a pool has caught this exception for the program, which has not seen it. So the
   * writes that it cut short stay unfit to publish, until {@link #handled}.
   */
  public static void swallowed(Throwable thrown) {
    HeapException refusal = refusalIn(thrown);
    if (refusal != null) {
      Shared.node().strand().work().swallowed(refusal);
    }
  }

  /** The future has thrown it at the program, or the program's function has recovered from it. */
  public static void handled(@Nullable Object outcome) {
    HeapException refusal = outcome instanceof Throwable thrown ? refusalIn(thrown) : null;
    if (refusal != null) {
      Shared.node().strand().work().handled(refusal);
    }
  }

  /** Does {@link #handled} for a fork-join task, which throws one exception for all its forks. */
  public static void handledForForks(Throwable thrown) {
    if (refusalIn(thrown) != null) {
      Shared.node().strand().work().handled(null);
    }
  }

  /** Runs the program's code under one of the runtime's locks. */
  public static <T extends @Nullable Object> T locked(
      Node node, Strand strand, Handle lock, Mode mode, Supplier<T> work) {
    return DroppedFrames.watch(
        () -> {
          Runnable release = () -> node.release(strand, lock);
          Supplier<T> kept = () -> Carriers.keeping(work::get);
          node.acquire(strand, lock, mode);
          return releasing(release, kept);
        });
  }

  /**
   * Runs the program's code and then a release, as a woven {@code finally} clause would. Make both
   * arguments before taking the lock, since a lack of memory in between would leave it held.
   */
  public static <T extends @Nullable Object> T releasing(Runnable release, Supplier<T> work) {
    Exception thrown = null;
    try {
      return work.get();
    } catch (Exception e) {
      thrown = e;
      beginCleanup(e);
      throw e;
    } finally {
      release.run();
      if (thrown != null) {
        endCleanup(thrown);
      }
    }
  }

  /** Stands in for {@link Monitors#exited} when an exception leaves a synchronized block. */
  public static void exitedBy(Throwable thrown, Object monitor) {
    try {
      if (thrown instanceof Exception) {
        beginCleanup(thrown);
      }
    } finally {
      Monitors.exited(monitor);
    }
    if (thrown instanceof Exception) {
      endCleanup(thrown);
    }
  }

  /** Starts a stretch of code that may take explicit locks, and returns its mark. */
  public static @Nullable Object mark() {
    return ExplicitHolds.latest();
  }

  /** The exception has left the stretch that began at {@code mark}. */
  public static void left(Throwable thrown, @Nullable Object mark) {
    HeapException refusal = refusalIn(thrown);
    if (refusal != null) {
      ExplicitHolds.abandonAfter(mark, refusal);
    } else {
      ended(mark);
    }
  }

  /**
   * The stretch has ended with no refusal on its way. If its section has failed even so, something
   * caught the refusal, and the unlock that it skipped will never come.
   */
  public static void ended(@Nullable Object mark) {
    if (ExplicitHolds.hasAfter(mark)) {
      HeapException failure = Shared.node().strand().work().failure();
      if (failure != null) {
        ExplicitHolds.abandonAfter(mark, failure);
      }
    }
  }

  /** The exception has left a method whose job was to unlock its caller's latest lock. */
  public static void leftUnlocker(Throwable thrown, @Nullable Object mark) {
    HeapException refusal = refusalIn(thrown);
    if (refusal != null) {
      ExplicitHolds.abandonFrom(mark, refusal);
    }
  }

  /**
   * Returns OneHeap's exception, if that is what was thrown, or what it wraps or has suppressed.
   */
  private static @Nullable HeapException refusalIn(Throwable thrown) {
    Throwable cause = thrown;
    for (int depth = 0; cause instanceof Exception && depth < MAX_CAUSES; depth++) {
      if (cause instanceof Patience.Ended) {
        return null; // It unwinds only OneHeap's own call, which has written nothing.
      } else if (cause instanceof HeapException refusal) {
        return JoinedHeap.exists() ? refusal : null;
      }
      for (Throwable suppressed : cause.getSuppressed()) {
        if (suppressed instanceof HeapException refusal) {
          return JoinedHeap.exists() ? refusal : null;
        }
      }
      cause = cause.getCause();
    }
    return null;
  }
}
