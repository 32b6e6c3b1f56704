package io.oneheap.stripe.locks;

import io.oneheap.protocol.Mode;
import io.oneheap.protocol.Partitions;
import io.oneheap.stripe.listing.Listing;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The nodes that have yet to check in or expire, after a failover or a move, and the locks that
 * must wait for them. It is the front's.
 */
public final class MissingNodes {
  private static final Logger LOG = LoggerFactory.getLogger(MissingNodes.class);

  /** What a node may hold, and the locks that were found to wait for it. */
  private record Missing(Listing listing, LongSet holdsUp) {}

  private final Map<NodeLocks, Missing> nodes = new LinkedHashMap<>();

  /** The locks that none can have, because another node gave up a write grant of them since. */
  private LongSet vouchedFor = new LongOpenHashSet();

  // The locks that none was found to have, and to write. A request asks several times.
  private LongSet notHeld = new LongOpenHashSet();
  private LongSet notWritten = new LongOpenHashSet();

  /** The partitions whose locks they may have. */
  private Partitions undeclared = Partitions.ALL;

  private @Nullable MovedGrants expected;
  private long grantsAhead;

  MissingNodes() {}

  public int count() {
    return nodes.size();
  }

  public boolean contains(NodeLocks node) {
    return nodes.containsKey(node);
  }

  /** Takes the word of the stripe from which partitions are about to come. */
  public void expect(MovedGrants grants) {
    expected = grants;
  }

  /** This view has begun to serve some partitions, and none of the nodes has checked in since. */
  void await(Collection<NodeLocks> all, Partitions gained, Function<NodeLocks, Listing> saved) {
    undeclared = nodes.isEmpty() ? gained : undeclared.plus(gained);
    MovedGrants moved =
        expected != null && expected.partitions.equals(undeclared) ? expected : null;
    expected = null;
    forgetLocks();
    for (NodeLocks node : all) {
      Listing told = moved == null ? null : moved.of(node);
      if (!node.member.hasExpired()) {
        nodes.put(
            node, new Missing(told != null ? told : saved.apply(node), new LongOpenHashSet(0)));
      }
    }
  }

  /** Returns the locks that have waited for the node. */
  LongSet remove(NodeLocks node) {
    LongSet heldUp = Objects.requireNonNull(nodes.remove(node)).holdsUp;
    if (nodes.isEmpty()) {
      LOG.info(
          "Every node has checked in or expired. {} free locks were granted before that",
          grantsAhead);
      forgetLocks();
      grantsAhead = 0;
    }
    return heldUp;
  }

  private void forgetLocks() {
    vouchedFor = new LongOpenHashSet();
    notHeld = new LongOpenHashSet();
    notWritten = new LongOpenHashSet();
  }

  /** Returns whether one may have a grant in the way. Its {@link #remove} then names the lock. */
  boolean holdUp(long lock, Mode mode) {
    LongSet clear = mode == Mode.WRITE ? notHeld : notWritten;
    if (isInQuestion(lock) && !clear.contains(lock)) {
      for (Missing node : nodes.values()) {
        if (node.listing.conflictsWith(lock, mode)) {
          node.holdsUp.add(lock);
          return true;
        }
      }
      clear.add(lock);
    }
    return false;
  }

  private boolean isInQuestion(long lock) {
    return !nodes.isEmpty() && !vouchedFor.contains(lock) && undeclared.hold(lock);
  }

  void granted(long lock) {
    grantsAhead += isInQuestion(lock) ? 1 : 0;
  }

  /** A node gives up some of a grant that it had in this mode. */
  void lowered(long lock, Mode had) {
    if (had == Mode.WRITE && !nodes.isEmpty()) {
      vouchedFor.add(lock);
    }
  }
}
