package io.oneheap.store.garbage;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;

/**
 * What an exact marking keeps only once it has done the roots. A node may use an object that no
 * root reaches, and marking that at once would take it for rooted.
 */
final class Postponed {
  private final LongLinkedOpenHashSet used = new LongLinkedOpenHashSet();

  /** Pairs of an unmarked object and a reference that it has dropped. */
  private final LongArrayList drops = new LongArrayList();

  /** Maps that are live though they have no mark here. */
  private final LongSet liveMaps = new LongOpenHashSet();

  /** The objects that were made meanwhile. They are marked, though no root need reach them. */
  private final LongSet made = new LongOpenHashSet();

  void made(long id) {
    made.add(id);
  }

  boolean wasMade(long id) {
    return made.contains(id);
  }

  void releaseWith(long liveMap) {
    liveMaps.add(liveMap);
  }

  void add(long id) {
    used.add(id);
  }

  /** The roots reached {@code id} if they turn out to reach {@code holder}. */
  void dropped(long holder, long id) {
    drops.add(holder);
    drops.add(id);
  }

  /** Gives up what these holders and the live maps have dropped. Returns whether there was any. */
  boolean releaseDrops(LongPredicate holders, LongConsumer to) {
    int sizeBefore = drops.size();
    for (int at = sizeBefore - 2; at >= 0; at -= 2) {
      if (holders.test(drops.getLong(at)) || liveMaps.contains(drops.getLong(at))) {
        to.accept(drops.getLong(at + 1));
        int last = drops.size() - 2;
        drops.set(at, drops.getLong(last));
        drops.set(at + 1, drops.getLong(last + 1));
        drops.size(last);
      }
    }
    return drops.size() < sizeBefore;
  }

  /** Gives up something, if anything is left. */
  boolean releaseAny(LongConsumer to) {
    if (used.isEmpty()) {
      return releaseDrops(any -> true, to);
    }
    to.accept(used.removeFirstLong());
    return true;
  }
}
