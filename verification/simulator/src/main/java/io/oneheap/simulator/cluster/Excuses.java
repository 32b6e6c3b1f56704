package io.oneheap.simulator.cluster;

import io.oneheap.BatchRefusedException;
import io.oneheap.HeapException;
import io.oneheap.HeapUnavailableException;
import io.oneheap.LeaseExpiredException;
import io.oneheap.OutcomeUnknownException;
import io.oneheap.simulator.trace.Promise;
import io.oneheap.simulator.world.World;
import io.oneheap.stripe.settings.ServerSettings;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Decides whether the faults so far justify a failure. It adds up the time for which each node, and
 * the stripe as a whole, has been in trouble. One server's trouble is not the stripe's, and no
 * trouble among the servers justifies ending a node's lease.
 */
public final class Excuses {
  private static final long SAMPLE_NANOS = 100 * World.MILLISECOND;

  /** What a fault may cost after it has healed: to notice, to retry and to elect. */
  private static final long RECOVERY_NANOS = 700 * World.MILLISECOND;

  /** A lease, less what it may take a node to give up on a dead connection and dial again. */
  private static final long EXPIRY_NANOS = 1500 * World.MILLISECOND;

  /** The faults on one node, or on the servers. */
  private static final class Trouble {
    int faults;
    long nanos;
  }

  private final SimulatedCluster cluster;
  private final Map<String, Trouble> nodes = new LinkedHashMap<>();
  private final Trouble stripe = new Trouble();

  Excuses(SimulatedCluster cluster) {
    this.cluster = cluster;
    sample();
  }

  /** Counts a fault from now until the result is run. */
  public Runnable blame(String host) {
    Trouble trouble = SimulatedCluster.isServer(host) ? stripe : troubleOf(host);
    trouble.faults++;
    trouble.nanos += RECOVERY_NANOS;
    return () -> trouble.faults--;
  }

  /** Counts a whole lease without service. */
  public void excuseExpiry(SimulatedNode node) {
    troubleOf(node.host()).nanos += ServerSettings.LEASE_NANOS + RECOVERY_NANOS;
  }

  void checkExpiry(SimulatedNode node) {
    Promise.NO_FAILURE_WITHOUT_CAUSE.check(
        node.isLeaving() || troubleOf(node.host()).nanos >= EXPIRY_NANOS,
        "the lease of %s expired",
        node);
  }

  /** Checks the first exception of a section, or of a call outside one. */
  public void checkFailure(
      HeapException failure, SimulatedNode node, int incarnation, long sinceNanos) {
    boolean justified;
    if (failure instanceof BatchRefusedException) {
      // These threads keep to each cell's lock, so none of them overwrites an unseen change.
      justified =
          (cluster.storeMayFill() || node.storedGarbage)
              && !String.valueOf(failure.getMessage()).contains("never saw");
    } else if (failure instanceof LeaseExpiredException) {
      justified = node.incarnation() != incarnation;
    } else {
      long limitNanos = cluster.setup.timeLimitNanos();
      long waitedNanos = cluster.world.nowNanos() - sinceNanos;
      boolean timedOut =
          !node.hasLease()
              && waitedNanos >= limitNanos * (1 - cluster.setup.drift())
              && stripe.nanos + troubleOf(node.host()).nanos >= limitNanos;
      justified =
          (failure instanceof HeapUnavailableException
                  || failure instanceof OutcomeUnknownException)
              && (timedOut || node.isLeaving());
    }
    Promise.NO_FAILURE_WITHOUT_CAUSE.check(justified, "a thread of %s got %s", node, failure);
  }

  private Trouble troubleOf(String node) {
    return nodes.computeIfAbsent(node, unused -> new Trouble());
  }

  private void sample() {
    for (Trouble trouble : nodes.values()) {
      trouble.nanos += trouble.faults > 0 ? SAMPLE_NANOS : 0;
    }
    if (stripe.faults > 1
        || (stripe.faults == 1
            && cluster.servers.stream().anyMatch(SimulatedServer::isOutOfStep))) {
      stripe.nanos += SAMPLE_NANOS;
    }
    cluster.world.after(SAMPLE_NANOS, this::sample);
  }
}
