package io.oneheap.stripe.commit;

import io.oneheap.protocol.Premises;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** A batch's inquiries about one object. A change is told only to those that it may concern. */
final class ObjectInquiries {
  private static final int EVERY_RUN = -1;

  /** By the {@linkplain ChangedSlots#runOf run} of their slots. Closed ones leave. */
  private final Int2ObjectMap<List<Inquiry>> open = new Int2ObjectOpenHashMap<>(1);

  /** The highest stamp of any change that it has heard of. */
  long lastChange = Long.MIN_VALUE;

  void add(Inquiry inquiry) {
    int slot = inquiry.unseen.slot();
    int run =
        slot == Premises.ALL_SLOTS ? EVERY_RUN : ChangedSlots.runOf(ChangedSlots.groupOf(slot));
    open.computeIfAbsent(run, first -> new ArrayList<>(1)).add(inquiry);
  }

  /** Hears of a {@link ChangedSlots group} that a batch has changed under these locks. */
  @SuppressWarnings("ReferenceEquality") // Neighbours share their list, which may be long.
  void hear(long stamp, long group, Collection<Long> locks) {
    lastChange = Math.max(lastChange, stamp);
    boolean concernsAll = group == ChangedSlots.RESIZE || group == ChangedSlots.UNLISTED;
    int[] runs =
        concernsAll ? open.keySet().toIntArray() : new int[] {ChangedSlots.runOf(group), EVERY_RUN};
    List<Long> compared = List.of();
    boolean hasRightLock = false;
    for (int run : runs) {
      List<Inquiry> inquiries = open.get(run);
      if (inquiries == null) {
        continue;
      }
      for (Inquiry inquiry : inquiries) {
        if (stamp > inquiry.unseen.afterStamp()) {
          if (inquiry.unseen.locks() != compared) {
            compared = inquiry.unseen.locks();
            hasRightLock = Premises.shareALock(locks, compared);
          }
          inquiry.hear(group, hasRightLock);
        }
      }
      if (inquiries.removeIf(inquiry -> inquiry.isClosed) && inquiries.isEmpty()) {
        open.remove(run);
      }
    }
  }
}
