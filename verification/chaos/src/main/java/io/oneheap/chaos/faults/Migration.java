package io.oneheap.chaos.faults;

import io.oneheap.admin.client.Aside;
import io.oneheap.admin.moves.Plan;
import io.oneheap.admin.moves.Rebalance;
import io.oneheap.cluster.ClusterException;
import io.oneheap.cluster.LocalCluster;
import io.oneheap.cluster.LocalServer;
import io.oneheap.protocol.Partitions;
import io.oneheap.protocol.net.Topology;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;

/**
 * Moves some of a stripe's partitions to another, and then back, since the checker relies on where
 * each account is between faults.
 */
final class Migration {
  /** From an order to about when its partitions change hands, most of which old moments take. */
  private static final int HANDOVER_MILLIS = 5200;

  private final Strike strike;
  private final LocalCluster cluster;
  private final Partitions partitions;
  private final int home;
  private final int away;

  Migration(Strike strike, LocalCluster cluster) {
    this.strike = strike;
    this.cluster = cluster;
    this.home = strike.active.stripe();
    this.away = strike.anotherStripe();
    boolean takesAll = strike.random.nextInt(3) == 0;
    this.partitions =
        Partitions.where(
            each -> each % strike.stripes() == home && (takesAll || strike.random.nextBoolean()));
  }

  /** A fault comes as each of the two moves begins, waits or hands over. */
  void thereAndBack() {
    for (int target : List.of(away, home)) {
      CompletableFuture<?> moved = Aside.run(() -> moveTo(target));
      strike.pause(strike.random.nextBoolean() ? 0 : HANDOVER_MILLIS - 100, HANDOVER_MILLIS + 200);
      disturb();
      try {
        moved.join();
      } catch (CompletionException e) {
        throw new ClusterException("The partitions did not move", e);
      }
      strike.mend();
    }
  }

  /**
   * Kills either side's active or a node, or breaks connections. None of that excuses an exception.
   */
  private void disturb() {
    switch (strike.random.nextInt(4)) {
      case 0 -> strike.kill(strike.currentActive(home));
      case 1 -> strike.kill(strike.currentActive(away));
      case 2 -> strike.kill(strike.anyOf(strike.seats()));
      default -> strike.reset(strike.currentActive(strike.anyOf(List.of(home, away))));
    }
  }

  private List<Plan.Step> moveTo(int target) {
    Topology topology =
        new Topology(
            IntStream.range(0, cluster.stripes())
                .mapToObj(
                    stripe -> cluster.servers(stripe).stream().map(LocalServer::address).toList())
                .toList());
    Rebalance rebalance = new Rebalance(topology, cluster.security(), line -> {});
    try {
      return rebalance.follow(Plan.moving(rebalance.awaitRest(), partitions, target));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public String toString() {
    return "move " + partitions + " from stripe " + home + " to " + away + " and back";
  }
}
