package io.oneheap.node.engine.core;

import io.oneheap.node.engine.link.Lease;
import io.oneheap.node.engine.link.Membership;
import io.oneheap.node.engine.link.Memberships;
import io.oneheap.node.object.Batch;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Partitions;
import io.oneheap.protocol.Tenures;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The node's part in moving partitions. It comes to rest when a source asks, so that no call, batch
 * or result has to move. When it hears of the move, it checks in again with both stripes, which
 * declares its grants as after a failover.
 */
final class Handovers {
  /** One try of a source's. It lasts until the node knows what has become of it. */
  private static final class Lull {
    final long tenure;

    /** Null until the source holds batches too. */
    @Nullable Membership target;

    boolean isAnswered;
    boolean isConnected = true;

    Lull(long tenure) {
      this.tenure = tenure;
    }

    /** Returns whether the source may give the partitions away, and count on this node. */
    boolean isBinding() {
      return target != null && isAnswered;
    }
  }

  private final NodeAssembly node;
  private final Memberships memberships;
  private final Map<Membership, Lull> lulls = new LinkedHashMap<>();

  /** The set of the sources that moved partitions while the node was away, and owe it results. */
  private long owing;

  /**
   * The set of those moves' targets. Their copies may have batches that the node has as unsaved.
   */
  private long withheld;

  /** When the node heard of a move that it had missed, and its id on the source then. */
  private record Missed(long incarnation, long atNanos) {}

  private final Map<Membership, Missed> missed = new LinkedHashMap<>();

  Handovers(NodeAssembly node) {
    this.node = node;
    this.memberships = node.memberships;
  }

  void holdCalls(Membership source, long tenure) {
    lulls.put(source, new Lull(tenure));
    node.calls.takeAllBack();
    update();
  }

  void holdBatches(Membership source, long tenure, int target) {
    Lull lull = lulls.get(source);
    if (lull != null && lull.tenure == tenure && target < memberships.count()) {
      lull.target = memberships.get(target);
      lull.isAnswered = false;
      update();
    }
  }

  /** Hears that a source has the partitions that the node believes, and is trying no move. */
  void goOn(Membership source) {
    if (lulls.remove(source) != null) {
      update();
    }
  }

  /** Calls that need the source now wait for it anyway, and the others need not. */
  void onConnectionLost(Membership source) {
    Lull lull = lulls.get(source);
    if (lull != null) {
      lull.isConnected = false;
      update();
    }
  }

  /** Returns whether the node may rely on a stripe for longer than it already does. */
  boolean acceptsRenewalFrom(Membership stripe) {
    Lull lull = lulls.get(stripe);
    return lull == null || !lull.isBinding();
  }

  /** Call this after each frame and each tick. */
  void advance() {
    if (!lulls.isEmpty()) {
      lulls.forEach(this::answerIfDue);
    }
    if (owing != 0) {
      missed.forEach(this::giveUpIfDown);
    }
    if (owing != 0 && memberships.in(owing).stream().allMatch(node.batches::areOverOn)) {
      memberships.inDoubt.clear();
      owing = 0;
      missed.clear();
      withheld = 0;
      update();
    }
  }

  /**
   * A source moves nothing while a member has batches open, so it has expired the node. Once their
   * threads have waited out the time limit, the results are not worth keeping it from their
   * objects.
   */
  private void giveUpIfDown(Membership source, Missed move) {
    if (source.id() == move.incarnation
        && source.hasJoined()
        && !source.link.hasActive()
        && node.stalls.hasLasted(source.lease.endNanos())
        && memberships.nowNanos() - move.atNanos > Lease.AWAY_NANOS
        && memberships.in(withheld).stream().anyMatch(Membership::isInTouch)) {
      source.giveUp();
    }
  }

  private void answerIfDue(Membership source, Lull lull) {
    Membership target = lull.target;
    if (lull.isAnswered || !lull.isConnected || node.calls.areAnyOpen()) {
      return;
    }
    if (target == null) {
      lull.isAnswered = true;
      source.link.send(stripe -> stripe.callsEnded(lull.tenure));
    } else if (node.batches.areOverOn(source) && memberships.areServing(target.bit())) {
      // From now on the target may own the locks, and it waits only for its own lease.
      source.lease.endBy(target.lease.endNanos());
      source.limitCovers(0); // The target knows of none.
      lull.isAnswered = true;
      source.link.send(stripe -> stripe.batchesEnded(lull.tenure));
    }
  }

  /** Takes in the moves that a server has saved, and the node has yet to hear of. */
  void learn(Tenures heard) {
    Partitions news = heard.hasMoves() ? memberships.newsIn(heard) : Partitions.NONE;
    if (news.isEmpty()) {
      return;
    }
    Partitions lost = Partitions.where(each -> news.contains(each) && !keepsGrants(each, heard));
    long sources = memberships.ownersOf(news);
    for (Membership source : memberships.in(sources)) {
      // Its other copies are kept through the check-in, as in a failover.
      node.unfollowAll(source, id -> news.contains(Ids.partition(id)));
      node.executors.forgetQueues(source);
      lulls.remove(source);
      if (!node.batches.areOverOn(source)) {
        owing |= source.bit();
        missed.putIfAbsent(source, new Missed(source.id(), memberships.nowNanos()));
      }
    }
    memberships.route(news, heard);
    long targets = memberships.ownersOf(news);
    memberships.in(sources | targets).forEach(each -> each.link.reconnect());
    memberships.moved(sources, targets, node.grants.onMoved(news, lost));
    if ((owing & sources) != 0) {
      withhold(targets);
    }
    node.scans.onMoved();
    node.revalidation.onMoved(sources, targets);
    update();
  }

  /** In any other case the node has expired on one side, and the locks may have passed on. */
  private boolean keepsGrants(int partition, Tenures heard) {
    int source = memberships.stripeOf(Ids.of(1, partition));
    Membership target = memberships.get(heard.movedTo(partition));
    Lull lull = memberships.in(1L << source).stream().findFirst().map(lulls::get).orElse(null);
    return lull != null
        && lull.isBinding()
        && lull.tenure == heard.of(partition)
        && lull.target == target
        && target.hasJoined();
  }

  /** Holds back the moved objects that those batches have written or created. */
  private void withhold(long targets) {
    withheld |= targets;
    for (Membership target : memberships.in(targets)) {
      node.copies.forEachOf(
          target,
          handle -> {
            if (isOwed(handle.carrier)
                || (handle.hasOverlays && node.copies.overlays(handle).anyBatch(this::isOwed))) {
              memberships.inDoubt.add(handle.id());
              handle.close();
            }
          });
    }
  }

  private boolean isOwed(@Nullable Batch batch) {
    return batch != null && (batch.stripes & owing) != 0;
  }

  private void update() {
    memberships.resting = owing;
    memberships.holdsCalls = false;
    lulls.forEach(
        (source, lull) -> {
          memberships.resting |= lull.target == null ? 0 : source.bit();
          memberships.holdsCalls |= lull.isConnected;
        });
    node.stalls.wakeAll();
  }
}
