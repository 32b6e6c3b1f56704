package io.oneheap.node;

import io.oneheap.protocol.Mode;
import org.jspecify.annotations.Nullable;

/** A lock that a strand holds. */
final class Hold {
  final Lock lock;
  final long sinceNanos;
  Mode mode;
  int depth = 1;

  /** The strand's count of {@link Writes} when it took the lock. */
  long writesBefore;

  /** What had been published under a write lock when the strand took it. */
  Horizon horizon = Horizon.NONE;

  // Where the section first published under an inner lock, and whether the stripe has been told.
  @Nullable String splitAt;
  boolean isPartlySaved;

  Hold(Lock lock, Mode mode, long sinceNanos) {
    this.lock = lock;
    this.mode = mode;
    this.sinceNanos = sinceNanos;
  }
}
