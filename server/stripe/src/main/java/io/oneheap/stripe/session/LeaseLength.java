package io.oneheap.stripe.session;

import io.oneheap.stripe.log.Appender;
import io.oneheap.stripe.log.Records;

/**
 * The length of this view's leases. An earlier view may have given longer ones, so the log keeps
 * the longest that a node may hold, and nobody expires until that has passed in this view.
 */
final class LeaseLength {
  final long nanos;

  private final Appender log;
  private long inheritedNanos;

  /** A longer length is logged at once, so it is saved before any node is welcomed. */
  LeaseLength(Appender log, long nanos, long savedNanos) {
    this.log = log;
    this.nanos = nanos;
    if (nanos > savedNanos) {
      save();
    } else if (nanos < savedNanos) {
      inheritedNanos = savedNanos;
    }
  }

  /** Counts time in which a node could have renewed. */
  void tick(long renewableNanos) {
    if (inheritedNanos > 0) {
      inheritedNanos -= renewableNanos;
      if (inheritedNanos <= 0) {
        save();
      }
    }
  }

  boolean hasRunOut(long silenceNanos) {
    return inheritedNanos <= 0 && silenceNanos >= nanos;
  }

  private void save() {
    log.append(out -> Records.lease(out, nanos));
  }
}
