package io.oneheap.spring.session;

import org.jspecify.annotations.Nullable;

/** Why a request's changes could not be saved, if that is so. Thread-safe. */
final class Failure {
  private volatile @Nullable RuntimeException cause;
  private volatile long nanos;

  /** The thread of the error page. For any other, {@link #beforeErrorPage} still stands. */
  private volatile @Nullable Thread pardoned;

  private volatile @Nullable RuntimeException beforeErrorPage;

  /** Keeps the first cause, until an error page begins. */
  void note(RuntimeException failure) {
    if (cause == null) {
      nanos = System.nanoTime();
      cause = failure;
    }
  }

  /** Leaves out a failure from before the error page. */
  boolean isFresh() {
    return cause != null;
  }

  @Nullable RuntimeException forThisThread() {
    RuntimeException known = cause;
    return known != null || Thread.currentThread().equals(pardoned) ? known : beforeErrorPage;
  }

  /** Gives the error page's thread the same answer as any other. */
  @Nullable RuntimeException ever() {
    RuntimeException known = cause;
    return known != null ? known : beforeErrorPage;
  }

  /** A thread may outlive the request that started it, and must not fail later ones for ever. */
  boolean cameAfter(long sinceNanos) {
    return ever() != null && nanos - sinceNanos > 0;
  }

  /** Lets this thread show the error page. The request's other threads may still be running. */
  void beginErrorPage() {
    beforeErrorPage = ever();
    pardoned = Thread.currentThread();
    cause = null;
  }

  /** For an error page that has threads of its own. */
  void pardonAllThreads() {
    beforeErrorPage = null;
  }
}
