package io.oneheap.stripe.moments;

import io.oneheap.store.past.Allowance;
import io.oneheap.store.past.EntryChanges;
import io.oneheap.stripe.commit.SavedState;
import org.jspecify.annotations.Nullable;

/**
 * Counts a map's entries at an open snapshot's stamp, a slice at a time. It compares old buckets
 * with the present ones in the order of their ids, and corrects for changes behind its back.
 */
final class OldSize {
  /** Comparing a bucket takes about as long as moving this many bytes. */
  private static final int STEP_BYTES = 4 << 10;

  private final SavedState saved;
  private final KeptVersions kept;
  private final long map;
  private final long stamp;

  /** What the buckets have gained since they were compared. */
  private @Nullable EntryChanges later;

  private long lastCompared;
  private long lost;

  OldSize(SavedState saved, KeptVersions kept, long map, long stamp) {
    this.saved = saved;
    this.kept = kept;
    this.map = map;
    this.stamp = stamp;
  }

  /**
   * Returns the count, or -1 if it needs more work. It is wrong after the snapshot has closed, or
   * partitions have moved.
   */
  long count(Allowance work) {
    if (later == null || later.hasMissedSome()) {
      lastCompared = 0;
      lost = 0;
      later =
          saved
              .store()
              .past()
              .comingEntryChanges(map, id -> id <= lastCompared && saved.partitions().owns(id));
    }
    if (!later.catchUp(work)) {
      return -1;
    }
    while (!work.isSpent()) {
      long next = kept.nextThatMayDiffer(map, lastCompared);
      if (next == Long.MAX_VALUE) {
        return saved.store().entries(map) + lost - later.gained();
      }
      work.spend(STEP_BYTES);
      lost += kept.entriesLost(next, map, stamp);
      lastCompared = next;
    }
    return -1;
  }
}
