package io.oneheap.simulator.cluster;

import io.oneheap.BatchRefusedException;
import io.oneheap.HeapException;
import io.oneheap.HeapUnavailableException;
import io.oneheap.LeaseExpiredException;
import io.oneheap.OutcomeUnknownException;
import io.oneheap.simulator.trace.Promise;
import io.oneheap.simulator.world.World;
import io.oneheap.stripe.settings.ServerSettings;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides whether the faults so far justify a failure. It adds up the time for which each stripe,
 * and each node's route to each stripe, has been in trouble. One server's trouble is not its
 * stripe's, and no trouble among the servers justifies ending a node's lease.
 */
public final class Excuses {
  private static final long SAMPLE_NANOS = 100 * World.MILLISECOND;

  /** What a fault may cost after it has healed: to notice, to retry and to elect. */
  private static final long RECOVERY_NANOS = 700 * World.MILLISECOND;

  private static final long STUCK_ACTIVE_NANOS = World.SECOND;

  /** A lease, less what it may take a node to give up on a dead connection and dial again. */
  private static final long EXPIRY_NANOS = 1500 * World.MILLISECOND;

  /** The faults on one route, or on one stripe's servers. */
  private final class Trouble {
    int faults;
    long nanos;
    long untilNanos = Long.MIN_VALUE;

    /** Whether a stripe has ever lacked two servers at once. */
    boolean hasBeenDown;

    // On a route: the stripe's count at the last welcome, and whether a held batch may be lost.
    long jointCrashesBeforeWelcome;
    boolean mayLackHeldBatch;

    Runnable begin() {
      faults++;
      nanos += RECOVERY_NANOS;
      return () -> {
        faults--;
        untilNanos = Math.max(untilNanos, cluster.world.nowNanos());
      };
    }

    boolean lastedPast(long atNanos) {
      return faults > 0 || untilNanos >= atNanos;
    }
  }

  private record Route(String node, int stripe) {}

  private final SimulatedCluster cluster;
  private final Map<Route, Trouble> routes = new LinkedHashMap<>();
  private final List<Trouble> stripes;
  private final long[] views;

  /** What the server that is running has logged of lost batches. A line names no stripe. */
  private final List<String> evictionsInPass = new ArrayList<>();

  private boolean isPartStranded;
  private boolean isReaderAwaited;

  Excuses(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.stripes = cluster.stripes.stream().map(stripe -> new Trouble()).toList();
    this.views = new long[stripes.size()];
    cluster.trace.serverLog = this::readLog;
    sample();
  }

  /** Counts a fault on one of a stripe's servers, from now until the result is run. */
  public Runnable blame(SimulatedStripe stripe) {
    return stripes.get(stripe.index).begin();
  }

  /** Counts a fault that keeps a node from a stripe. */
  public Runnable blame(String node, SimulatedStripe stripe) {
    return troubleOf(node, stripe.index).begin();
  }

  /** Counts the time for which an active whose disk is stuck holds on to its role. */
  public void excuseStuckActive(SimulatedStripe stripe) {
    stripes.get(stripe.index).nanos += STUCK_ACTIVE_NANOS;
  }

  /** Says that a story keeps a part undecided for the whole time limit, in another batch's way. */
  public void excuseStrandedPart() {
    isPartStranded = true;
  }

  /** Says that a story has a block wait for a reader that it has signalled. */
  public void excuseAwaitedReader() {
    isReaderAwaited = true;
  }

  /** Counts a whole lease without service. */
  public void excuseExpiry(SimulatedNode node, SimulatedStripe stripe) {
    excuseExpiry(troubleOf(node.host(), stripe.index));
  }

  private void excuseExpiry(Trouble trouble) {
    trouble.nanos += ServerSettings.LEASE_NANOS + RECOVERY_NANOS;
    trouble.untilNanos = cluster.world.nowNanos() + ServerSettings.LEASE_NANOS;
  }

  /**
   * A new view troubles a stripe even if no fault led to it. So does a node that comes to it late,
   * since the active waits another lease for one that dies before its welcome.
   */
  void checksIn(int stripe, long view, long nodesLastView) {
    long known = nodesLastView == 0 ? views[stripe] : nodesLastView;
    if (view > known && known > 0) {
      Trouble trouble = stripes.get(stripe);
      trouble.untilNanos = Math.max(trouble.untilNanos, cluster.world.nowNanos());
    }
    views[stripe] = Math.max(views[stripe], view);
  }

  /** Returns whether any fault has been on a stripe, or between it and a node, since a time. */
  public boolean hasHadTrouble(SimulatedNode node, int stripe, long sinceNanos) {
    return stripes.get(stripe).lastedPast(sinceNanos)
        || troubleOf(node.host(), stripe).lastedPast(sinceNanos);
  }

  void welcomed(SimulatedNode node, Wire wire) {
    Trouble route = troubleOf(node.host(), wire.stripe);
    route.jointCrashesBeforeWelcome = wire.jointCrashesAtCheckIn;
    route.mayLackHeldBatch = false;
  }

  /** Two servers must crash together to lose a batch that a node has relied on. */
  void namesHeldBatch(SimulatedNode node, int stripe) {
    Trouble route = troubleOf(node.host(), stripe);
    route.mayLackHeldBatch =
        cluster.stripes.get(stripe).jointCrashes > route.jointCrashesBeforeWelcome;
  }

  private void readLog(String line) {
    if (line.contains("a batch that no disk had")) {
      evictionsInPass.add(line);
    }
  }

  /** A stripe lets a node expire if that has relied on a batch which this same stripe has lost. */
  void passEnded(int stripe) {
    for (String line : evictionsInPass) {
      cluster.trace.add("nodes that saw a lost batch", 1);
      Trouble route = troubleOf(line.split(" ", -1)[1], stripe);
      Promise.NO_FAILURE_WITHOUT_CAUSE.check(route.mayLackHeldBatch, "stripe %d: %s", stripe, line);
      excuseExpiry(route);
    }
    evictionsInPass.clear();
  }

  void checkExpiry(SimulatedNode node, int stripe) {
    Promise.NO_FAILURE_WITHOUT_CAUSE.check(
        node.isLeaving() || troubleOf(node.host(), stripe).nanos >= EXPIRY_NANOS,
        "the lease of %s on stripe %d expired",
        node,
        stripe);
  }

  /** Checks the first exception of a section, or of a call outside one. */
  public void checkFailure(
      HeapException failure, SimulatedNode node, int incarnation, long sinceNanos) {
    checkFailure(failure, node, incarnation, sinceNanos, sinceNanos - EXPIRY_NANOS);
  }

  /** The thread's moment, if it has one, opened no earlier than {@code openedNanos}. */
  void checkFailure(
      HeapException failure,
      SimulatedNode node,
      int incarnation,
      long sinceNanos,
      long openedNanos) {
    boolean justified;
    if (String.valueOf(failure.getMessage()).contains("gave up on each attempt")) {
      justified =
          isPartStranded && cluster.world.nowNanos() - sinceNanos >= cluster.setup.timeLimitNanos();
    } else if (String.valueOf(failure.getMessage()).contains("may be waiting for this thread")) {
      justified = isReaderAwaited;
    } else if (failure instanceof BatchRefusedException) {
      // These threads keep to each cell's lock, so none of them overwrites an unseen change.
      justified =
          (cluster.storeMayFill() || node.storedGarbage)
              && !String.valueOf(failure.getMessage()).contains("never saw");
    } else if (failure instanceof LeaseExpiredException) {
      justified = node.incarnation() != incarnation;
    } else {
      long limitNanos = cluster.setup.timeLimitNanos();
      long dueNanos = sinceNanos + (long) Math.ceil(limitNanos * (1 - cluster.setup.drift()));
      boolean timedOut =
          cluster.world.nowNanos() >= dueNanos
              && cluster.stripes.stream()
                  .anyMatch(stripe -> wasOut(node, stripe.index, dueNanos, limitNanos));
      justified =
          (failure instanceof HeapUnavailableException
                  || failure instanceof OutcomeUnknownException)
              && (timedOut || node.isLeaving() || wasKeptFromAStripe(failure, node, openedNanos));
    }
    Promise.NO_FAILURE_WITHOUT_CAUSE.check(justified, "a thread of %s got %s", node, failure);
  }

  /** A moment that opens with no lease on a stripe may turn out to be too old for it. */
  private boolean wasKeptFromAStripe(HeapException failure, SimulatedNode node, long sinceNanos) {
    return String.valueOf(failure.getMessage()).contains("while a stripe was away")
        && cluster.stripes.stream()
            .anyMatch(
                stripe ->
                    node.hasLackedLease(stripe.index, sinceNanos)
                        && hasHadTrouble(node, stripe.index, sinceNanos - RECOVERY_NANOS)
                        && nanosKeptFrom(node, stripe.index) >= EXPIRY_NANOS);
  }

  /** Failovers alone keep no node from a stripe, however many there are. */
  private long nanosKeptFrom(SimulatedNode node, int stripe) {
    Trouble servers = stripes.get(stripe);
    return troubleOf(node.host(), stripe).nanos + (servers.hasBeenDown ? servers.nanos : 0);
  }

  /** The lease may return after the node has given up on a batch, and before the thread hears. */
  private boolean wasOut(SimulatedNode node, int stripe, long dueNanos, long forNanos) {
    return node.hasLackedLease(stripe, dueNanos)
        && stripes.get(stripe).nanos + troubleOf(node.host(), stripe).nanos >= forNanos;
  }

  private Trouble troubleOf(String node, int stripe) {
    return routes.computeIfAbsent(new Route(node, stripe), unused -> new Trouble());
  }

  /** An added stripe serves nobody until it has reached all the others. */
  private boolean isJoining(SimulatedStripe stripe) {
    return stripe.index >= cluster.topology.count()
        && cluster.world.nowNanos() > 0
        && cluster.members().contains(stripe)
        && stripe.active().status().contents().nodes() == 0;
  }

  private void sample() {
    for (Trouble trouble : routes.values()) {
      trouble.nanos += trouble.faults > 0 ? SAMPLE_NANOS : 0;
    }
    for (SimulatedStripe stripe : cluster.stripes) {
      Trouble trouble = stripes.get(stripe.index);
      boolean isDown =
          trouble.faults > 1
              || isJoining(stripe)
              || (trouble.faults == 1
                  && stripe.servers.stream().anyMatch(SimulatedServer::isOutOfStep));
      trouble.hasBeenDown |= isDown;
      trouble.nanos += isDown ? SAMPLE_NANOS : 0;
    }
    cluster.world.after(SAMPLE_NANOS, this::sample);
  }
}
