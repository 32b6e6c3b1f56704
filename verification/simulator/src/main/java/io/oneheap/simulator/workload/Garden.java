package io.oneheap.simulator.workload;

import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Ref;
import io.oneheap.simulator.cluster.SimulatedCluster;
import io.oneheap.simulator.cluster.SimulatedCollector;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.cluster.SimulatedServer;
import io.oneheap.simulator.cluster.SimulatedStripe;
import io.oneheap.simulator.trace.Promise;
import io.oneheap.simulator.world.World;
import io.oneheap.store.ObjectStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The objects that can become garbage, and the checks on their collection. A <i>plant</i> has a
 * name and two references, and is also a map with one bucket. A <i>bed</i> is a bucket of a
 * well-known map. {@link Gardener}s link, unlink, hold and relink plants.
 */
public final class Garden {
  static final long MAP = Ids.of(Ids.WELL_KNOWN_SERIALS - 1, 0);
  static final List<Long> BEDS = List.of(bucketOf(MAP), bucketOf(MAP) + 1, bucketOf(MAP) + 2);
  private static final int MAX_PLANTS = 120;
  private static final long POLL_NANOS = 50 * World.MILLISECOND;

  /**
   * A plant's handle, or a version of anything, that a node's program keeps.
   *
   * @param tenure while the node is in this one, what it keeps must not be collected
   */
  record Holding(Object kept, int tenure) implements SimulatedCollector.Holder {
    List<Handle> plants() {
      if (kept instanceof Handle plant) {
        return List.of(plant);
      }
      List<Handle> plants = new ArrayList<>();
      for (int slot = 0; slot < ((Slots) kept).length(); slot++) {
        if (((Slots) kept).get(slot) instanceof Handle plant && plant.id() != MAP) {
          plants.add(plant);
        }
      }
      return plants;
    }
  }

  private final SimulatedCluster cluster;
  private final List<Long> plants = new ArrayList<>();
  private final List<Gardener> gardeners = new ArrayList<>();
  private final Set<Long> condemned = new HashSet<>();
  private final Set<SimulatedServer> freeing = new HashSet<>();
  private boolean open;

  public Garden(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Among several stripes, it is mostly on another than its plant. */
  static long bucketOf(long plant) {
    return Ids.bucket(plant << 20 | Ids.partition(plant) / 2);
  }

  public void open() {
    open = true;
    watchLeases();
    cluster.world.afterEachEvent(() -> cluster.servers.forEach(this::checkNewVerdict));
  }

  private void watchLeases() {
    gardeners.forEach(each -> each.tenure.number());
    cluster.world.after(Tenure.WATCH_NANOS, this::watchLeases);
  }

  boolean isOpen() {
    return open;
  }

  /** Gives a node gardeners, who share what they hold. */
  public void tend(SimulatedNode node) {
    List<Holding> shed = new ArrayList<>();
    Tenure tenure = new Tenure(cluster, node);
    List<Long> grown = new ArrayList<>();
    for (long count = open ? cluster.world.between(1, 2) : 0; count > 0; count--) {
      gardeners.removeIf(gardener -> !gardener.node.isAlive());
      gardeners.add(new Gardener(cluster, this, node, tenure, shed, grown));
    }
  }

  boolean hasRoom() {
    return plants.size() < Math.min(MAX_PLANTS, cluster.world.nowNanos() / POLL_NANOS);
  }

  long newPlant() {
    plants.add(Ids.of(Ids.WELL_KNOWN_SERIALS + plants.size(), plants.size()));
    return plants.get(plants.size() - 1);
  }

  void checkKept(Gardener gardener, Holding holding) {
    SimulatedNode node = gardener.node;
    if (holding.tenure == gardener.tenure.number() && node.hasLease()) {
      for (Ref plant : holding.plants()) {
        Promise.KEEPS_LIVE_OBJECTS.check(
            !condemned.contains(plant.id()), "%s is condemned, but %s holds it", plant, node);
      }
    }
  }

  /** With every node still there, but holding nothing, only what the beds reach may remain. */
  public void audit() {
    if (!open) {
      return;
    }
    open = false;
    gardeners.removeIf(gardener -> !gardener.node.isAlive());
    gardeners.forEach(gardener -> cluster.await("a gardener", gardener::isIdle));
    gardeners.forEach(Gardener::dropAll);
    for (long waited = 0; !garbage().isEmpty(); waited += POLL_NANOS) {
      Promise.FREES_GARBAGE.check(waited < SimulatedCluster.PATIENCE_NANOS, "%s remain", garbage());
      cluster.world.runFor(POLL_NANOS);
    }
    cluster.stripes.forEach(stripe -> checkWhole(stripe.active()));
  }

  private Set<Long> garbage() {
    Set<Long> garbage = new TreeSet<>();
    plants.forEach(plant -> garbage.addAll(List.of(plant, bucketOf(plant))));
    garbage.removeIf(id -> storeOf(id).stamp(id) == 0 && !storeOf(id).verdict().condemns(id));
    for (ArrayDeque<Long> reached = new ArrayDeque<>(BEDS); !reached.isEmpty(); ) {
      long from = reached.remove();
      storeOf(from)
          .references(
              from,
              plant -> {
                if (garbage.remove(plant)) {
                  garbage.remove(bucketOf(plant));
                  reached.addAll(List.of(plant, bucketOf(plant)));
                }
              });
    }
    return garbage;
  }

  private ObjectStore storeOf(long id) {
    return cluster.stripeOf(id).active().store();
  }

  private void checkNewVerdict(SimulatedServer server) {
    if (server.isAlive() && server.hasStandingDoubts()) {
      cluster.trace.add("steps with standing doubts", 1);
    }
    if (!server.isAlive() || !server.store().verdict().isPassed()) {
      freeing.remove(server);
    } else if (freeing.add(server) && server.isInStep()) { // Else it may have half a snapshot.
      cluster.trace.note(server, "server condemns");
      plants.stream().filter(server.store().verdict()::condemns).forEach(condemned::add);
      checkWhole(server);
      cluster.stripes.stream()
          .filter(stripe -> stripe != server.stripe)
          .map(SimulatedStripe::active)
          .forEach(this::checkNoneCondemned);
      gardeners.forEach(Gardener::checkHoldings);
    }
  }

  /** Whatever is not condemned, reachable or not, must lack no part. */
  private void checkWhole(SimulatedServer server) {
    ObjectStore store = server.store();
    List<Long> buckets = new ArrayList<>(BEDS);
    List<Long> present = plants.stream().filter(plant -> store.stamp(plant) > 0).toList();
    present.forEach(plant -> buckets.add(bucketOf(plant)));
    for (long bucket : buckets) {
      Promise.KEEPS_LIVE_OBJECTS.check(
          !store.verdict().condemns(bucket), "%s condemns a live map's bucket %d", server, bucket);
    }
    BEDS.forEach(bed -> checkReferences(server, bed));
    for (long plant : plants) {
      checkReferences(server, plant);
      checkReferences(server, bucketOf(plant));
    }
  }

  /** What another stripe's active still shows must not refer to what is condemned here. */
  private void checkNoneCondemned(SimulatedServer active) {
    if (!active.isAlive() || !active.status().isActive() || isDeposed(active)) {
      return;
    }
    for (long from : Stream.concat(BEDS.stream(), plants.stream()).toList()) {
      active
          .store()
          .references(
              from,
              to ->
                  Promise.KEEPS_LIVE_OBJECTS.check(
                      !condemned.contains(to),
                      "on %s, #%d refers to #%d, which is condemned",
                      active,
                      from,
                      to));
    }
  }

  private static boolean isDeposed(SimulatedServer active) {
    return active.stripe.servers.stream()
        .anyMatch(other -> other.isAlive() && other.status().view() > active.status().view());
  }

  private void checkReferences(SimulatedServer server, long from) {
    ObjectStore store = server.store();
    // Another stripe's store can be compared only with one that is as far on.
    boolean isSettled = !open && server == server.stripe.active();
    store.references(
        from,
        to ->
            Promise.KEEPS_LIVE_OBJECTS.check(
                to == MAP
                    || (cluster.stripeOf(to) == server.stripe
                        ? store.stamp(to) > 0 || store.isElsewhere(to)
                        : !isSettled || storeOf(to).stamp(to) > 0 || storeOf(to).isElsewhere(to)),
                "on %s, #%d refers to #%d, which is gone",
                server,
                from,
                to));
  }
}
