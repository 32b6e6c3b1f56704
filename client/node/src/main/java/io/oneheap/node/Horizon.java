package io.oneheap.node;

import io.oneheap.protocol.Mode;
import org.jspecify.annotations.Nullable;

/**
 * Changes that a strand is sure to have seen.
 *
 * @param time all that this node had heard of by this count of {@link RecentChanges}
 * @param batches also these, which it saw before they were saved
 * @param more also all that this covers
 */
record Horizon(long time, Dependencies batches, @Nullable Horizon more) {
  static final Horizon NONE = new Horizon(0, Dependencies.NONE, null);

  /** Returns what was published under the strand's write locks before it took them. */
  static Horizon ofLocks(Strand strand) {
    Horizon all = null;
    for (int i = 0; i < strand.holdCount(); i++) {
      Strand.Hold hold = strand.allHolds().get(i);
      Horizon next = hold.horizon;
      if (hold.mode == Mode.WRITE) {
        all = all == null ? next : new Horizon(next.time, next.batches, all);
      }
    }
    return all == null ? NONE : all;
  }

  boolean covers(RecentChanges.Change change) {
    for (Horizon part = this; part != null; part = part.more) {
      if (change.time() <= part.time
          || (change.batch() != null && part.batches.contains(change.batch()))) {
        return true;
      }
    }
    return false;
  }
}
