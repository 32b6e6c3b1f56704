package io.oneheap.stripe.commit;

import io.oneheap.protocol.Premises;
import io.oneheap.protocol.Premises.Unseen;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Judges one {@link Unseen} by its object's changes, newest first. Only the last change to each
 * slot counts, since that is the one which the batch overwrites, and so does the last resize.
 */
final class Inquiry {
  final Unseen unseen;

  /** If all slots are in question: the bits of those whose last changes have been met, by run. */
  private final @Nullable Int2IntOpenHashMap met;

  /** If one slot is: whether its last change has been met. */
  private boolean hasMetItsSlot;

  /** Whether one slot is in question, of an object that is never resized. */
  private final boolean needsOneChange;

  boolean isGuilty;

  /** Whether no older change can matter. */
  boolean isClosed;

  Inquiry(Unseen unseen, boolean isFixedInSize) {
    this.unseen = unseen;
    this.met = unseen.slot() == Premises.ALL_SLOTS ? new Int2IntOpenHashMap(1) : null;
    this.needsOneChange = isFixedInSize && unseen.slot() != Premises.ALL_SLOTS;
  }

  /** Hears of a {@link ChangedSlots group} that was changed after the stamp in question. */
  void hear(long group, boolean underRightLock) {
    if (group == ChangedSlots.UNLISTED) {
      // It may have changed any slot or not, so it can condemn, and cannot excuse.
      isGuilty = !underRightLock;
      isClosed = isGuilty;
    } else if (group == ChangedSlots.RESIZE || isLastChange(group)) {
      isGuilty = !underRightLock;
      isClosed = isGuilty || needsOneChange || group == ChangedSlots.RESIZE;
    }
  }

  private boolean isLastChange(long group) {
    int run = ChangedSlots.runOf(group);
    if (met == null) {
      long wanted = ChangedSlots.groupOf(unseen.slot());
      boolean isLast =
          !hasMetItsSlot && ChangedSlots.runOf(wanted) == run && (int) (wanted & group) != 0;
      hasMetItsSlot |= isLast;
      return isLast;
    }
    int bits = (int) group & ~met.get(run);
    if (bits != 0) {
      met.put(run, met.get(run) | bits);
    }
    return bits != 0;
  }
}
