package io.oneheap.stripe.commit;

import io.oneheap.protocol.Premises;
import io.oneheap.protocol.Premises.Unseen;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;

/**
 * Judges one {@link Unseen} by its object's changes, newest first. Only the last change to each
 * slot counts, since that is the one which the batch overwrites, and so does the last resize.
 */
final class Inquiry {
  final Unseen unseen;

  /** The bits of the slots whose last changes have been met, by their run. */
  private final Int2IntOpenHashMap met = new Int2IntOpenHashMap(1);

  boolean isGuilty;
  boolean isClosed;

  /** Whether a change to a slot in question was under a right lock. */
  boolean hasExcuse;

  /** Whether the object has changed at all. */
  boolean hasChanged;

  Inquiry(Unseen unseen) {
    this.unseen = unseen;
  }

  /** Hears of a {@link ChangedSlots group} that was changed after the stamp in question. */
  void hear(long group, boolean underRightLock) {
    hasChanged = true;
    if (isClosed) {
      return;
    } else if (group == ChangedSlots.UNLISTED) {
      // It may be another slot's, and a slot with one lock must never be refused.
      hasExcuse |= underRightLock;
      isClosed = underRightLock;
    } else if (group == ChangedSlots.RESIZE || isLastChange(group)) {
      hasExcuse |= underRightLock;
      isGuilty = !underRightLock;
      isClosed = isGuilty || group == ChangedSlots.RESIZE;
    }
  }

  private boolean isLastChange(long group) {
    int run = ChangedSlots.runOf(group);
    int bits = (int) group & ~met.get(run);
    if (unseen.slot() != Premises.ALL_SLOTS) {
      long wanted = ChangedSlots.groupOf(unseen.slot());
      bits &= ChangedSlots.runOf(wanted) == run ? (int) wanted : 0;
    }
    if (bits != 0) {
      met.put(run, met.get(run) | bits);
    }
    return bits != 0;
  }
}
