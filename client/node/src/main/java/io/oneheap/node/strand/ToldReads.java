package io.oneheap.node.strand;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The slots that a moment has shown to a thread that has heard a {@link Teller}. If the teller goes
 * on to change one, the moment must not move on to that batch, or it would show a part of it. Only
 * that thread uses this.
 */
public final class ToldReads {
  /** Each noted read takes the node's mutex, so a very long call goes unchecked after these. */
  private static final int MAX_READS = 10_000;

  private @Nullable Long2ObjectMap<IntSet> slots;
  private int count;

  /** Whether the thread's {@link HeardTellers} may have any. */
  boolean hasHeard;

  public boolean isInUse() {
    return hasHeard || slots != null;
  }

  boolean wantsMore() {
    return hasHeard && count < MAX_READS;
  }

  public void add(long id, int slot) {
    if (slots == null) {
      slots = new Long2ObjectOpenHashMap<>();
    }
    slots.computeIfAbsent(id, unused -> new IntOpenHashSet(2)).add(slot);
    count++;
  }

  /** Ends the check for this moment, which may show more than what was saved by its stamp. */
  public void giveUp() {
    slots = null;
    count = MAX_READS;
  }

  void clear() {
    slots = null;
    count = 0;
  }

  /** Returns whether a teller has saved a change to one of the slots since this stamp. */
  public boolean areChangedBy(Teller teller, long stamp) {
    return slots != null && teller.hasChanged(slots, stamp);
  }
}
