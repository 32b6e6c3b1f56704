package io.oneheap.stripe.locks;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.stripe.member.IdIndex;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * The read grants of buckets that check-ins have claimed, and that are so far only in their nodes'
 * own tables. They are most of a new active's claims, and stand in no reader's way. So they enter
 * the index of {@link Holders} a few at each tick, or when all of a lock's holders are asked for.
 */
final class UnindexedReads {
  /** About a hundredth of the time. */
  private static final int PER_TICK = 512;

  /** So many looks into a node's table take as long as indexing one grant does. */
  private static final int LOOKS_PER_GRANT = 4;

  private static final long NO_LOCK = 0;

  private final IdIndex index;

  /** Those whose {@link NodeLocks#unindexed} are not empty. */
  private final List<NodeLocks> nodes = new ArrayList<>();

  /** The same lock is often asked about several times running. */
  private long lastCompleted = NO_LOCK;

  private long looks;

  UnindexedReads(IdIndex index) {
    this.index = index;
  }

  /** Takes a claim, if it is of that kind. Returns whether it is. */
  boolean add(NodeLocks node, long lock, Mode mode) {
    if (mode != Mode.READ || !Ids.isBucket(lock)) {
      return false;
    }
    if (node.unindexed.isEmpty()) {
      nodes.add(node);
    }
    node.unindexed.add(lock);
    lastCompleted = NO_LOCK;
    return true;
  }

  /** Has the index name every holder of a lock. */
  void complete(long lock) {
    if (!nodes.isEmpty() && Ids.isBucket(lock) && lock != lastCompleted) {
      for (int i = 0; i < nodes.size(); i++) {
        indexIfHeld(nodes.get(i), lock);
      }
      looks += nodes.size();
      lastCompleted = lock;
    }
  }

  /** It hurries if writers are many, so that looking never costs much more than indexing. */
  void indexSome() {
    long left = PER_TICK + Math.min(looks / LOOKS_PER_GRANT, 16 * PER_TICK);
    looks = 0;
    for (; left > 0 && !nodes.isEmpty(); left--) {
      NodeLocks node = nodes.get(nodes.size() - 1);
      LongArrayList locks = node.unindexed;
      indexIfHeld(node, locks.popLong());
      if (locks.isEmpty()) {
        locks.trim();
        nodes.remove(nodes.size() - 1);
      }
    }
  }

  private void indexIfHeld(NodeLocks node, long lock) {
    if (node.mode(lock) != Mode.NONE) {
      index.add(lock, node.number());
    }
  }
}
