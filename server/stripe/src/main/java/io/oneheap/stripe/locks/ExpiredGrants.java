package io.oneheap.stripe.locks;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongIterator;
import java.util.ArrayDeque;
import java.util.function.ObjLongConsumer;

/** The grants of expired nodes, which are taken back a few on each tick. It is the front's. */
final class ExpiredGrants {
  private static final int PER_TICK = 4096;

  /** The locks of an expired node that have yet to be looked at. */
  private record Rest(NodeLocks node, LongIterator locks) {}

  private final ArrayDeque<Rest> rests = new ArrayDeque<>();

  void add(NodeLocks node) {
    rests.add(new Rest(node, LongArrayList.wrap(node.grants.ids()).iterator()));
  }

  boolean isEmpty() {
    return rests.isEmpty();
  }

  void tick(Holders holders, ObjLongConsumer<NodeLocks> takeBack) {
    for (int left = PER_TICK; left > 0 && !rests.isEmpty(); left--) {
      Rest first = rests.getFirst();
      if (first.locks().hasNext()) {
        takeBack.accept(first.node(), first.locks().nextLong());
      } else {
        holders.forget(rests.removeFirst().node());
      }
    }
  }
}
