package io.oneheap.simulator.workload;

import io.oneheap.CollectedException;
import io.oneheap.HeapException;
import io.oneheap.node.engine.core.NodeCore;
import io.oneheap.node.engine.moments.MomentLostException;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Mode;
import io.oneheap.simulator.cluster.SimulatedCluster;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.cluster.Steps;
import io.oneheap.simulator.trace.Promise;
import io.oneheap.simulator.workload.Garden.Holding;
import io.oneheap.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A thread that works in the {@link Garden}, and tells its node's collector all that it holds. */
final class Gardener {
  private static final int VALUE = 2;

  final SimulatedNode node;
  final Tenure tenure;

  private final SimulatedCluster cluster;
  private final World world;
  private final Garden garden;
  private final NodeCore core;
  private final Steps steps;
  private final Strand strand;
  private final long shedSize;
  private final long maxRestNanos;

  /** What the node's gardeners keep between jobs. */
  private final List<Holding> shed;

  /** The plants that this node made. It can read those without the stripe. */
  private final List<Long> grown;

  /** What the job at hand uses. */
  private final List<Holding> inHand = new ArrayList<>();

  private @Nullable Handle locked;

  /** The tenure in which the job at hand began. */
  private int jobTenure;

  Gardener(
      SimulatedCluster cluster,
      Garden garden,
      SimulatedNode node,
      Tenure tenure,
      List<Holding> shed,
      List<Long> grown) {
    this.cluster = cluster;
    this.world = cluster.world;
    this.garden = garden;
    this.node = node;
    this.tenure = tenure;
    this.core = node.core;
    this.shed = shed;
    this.grown = grown;
    this.steps = new Steps(world, node, (failure, since) -> failed(failure));
    this.strand = core.newStrand(steps::wake);
    this.shedSize = world.pick(List.of(2, 4, 12));
    this.maxRestNanos = world.pick(List.of(15, 60, 200)) * World.MILLISECOND;
    node.collector.addRoot(List.of(shed, inHand, strand));
    steps.drive(() -> 0, this::nextJob);
    rest();
  }

  boolean isIdle() {
    return steps.isEmpty();
  }

  void dropAll() {
    shed.clear();
  }

  void checkHoldings() {
    shed.forEach(holding -> garden.checkKept(this, holding));
    inHand.forEach(holding -> garden.checkKept(this, holding));
  }

  private void nextJob() {
    inHand.clear();
    // What it keeps through an outage is what may become garbage, so it forgets nothing then.
    while (shed.size() > shedSize || (!shed.isEmpty() && node.hasLease() && world.oneIn(6))) {
      shed.remove((int) world.between(0, shed.size() - 1));
    }
    if (!garden.isOpen() || node.isLeaving()) {
      return;
    }
    if (world.oneIn(8)) {
      node.collector.suggestRun(0);
    }
    if (jobTenure != tenure.number()) {
      jobTenure = tenure.number();
      takeStock();
    } else if (world.oneIn(12)) {
      lookInAMoment();
    } else if (world.oneIn(2)) {
      look(world.oneIn(3) ? null : takePlant(), shed::add);
    } else {
      link();
    }
    rest();
  }

  /**
   * Reads a plant, its bucket or, given no plant, a bed. Passes on the version or a plant in it.
   */
  private void look(@Nullable Holding plant, Consumer<Holding> found) {
    int now = tenure.number();
    Handle handle = plant == null ? null : (Handle) plant.kept();
    if (plant == null || handle == null) {
      read(bed(), version -> found.accept(versionOrPlant(new Holding(version, now))));
    } else if (world.oneIn(3)) {
      read(
          node.handle(Garden.bucketOf(handle.id())),
          version -> found.accept(versionOrPlant(new Holding(version, plant.tenure()))));
    } else {
      read(
          handle,
          version -> {
            Promise.KEEPS_LIVE_OBJECTS.check(
                Long.valueOf(handle.id()).equals(version.get(0)), "%s has lost its name", handle);
            // Whatever the stripe still gives out is safe again, however old the reference was.
            int since = needsNoStripe(handle) ? plant.tenure() : now;
            garden.checkKept(this, new Holding(handle, since));
            found.accept(versionOrPlant(new Holding(version, since)));
          });
    }
  }

  /**
   * Returns whether the node may rightly read a plant that is gone: it made the plant, or a moment
   * from an earlier tenure shows a copy from back then.
   */
  private boolean needsNoStripe(Handle plant) {
    boolean inOldMoment = strand.readView().isInMoment() && jobTenure != tenure.number();
    return grown.contains(plant.id()) || (inOldMoment && !tenure.hasReceived(plant.id()));
  }

  /** Back from an expiry, it tries each of its old references. */
  private void takeStock() {
    for (Holding kept : shed) {
      Holding plant = take(kept);
      if (plant != null) {
        look(plant, found -> {});
      }
    }
  }

  private Holding versionOrPlant(Holding version) {
    garden.checkKept(this, version);
    List<Handle> plants = version.plants();
    return plants.isEmpty() || world.oneIn(3)
        ? version
        : new Holding(world.pick(plants), version.tenure());
  }

  private void read(Handle handle, Consumer<Slots> then) {
    steps.add(
        () -> {
          try {
            Slots version = node.calls.read(strand, handle);
            if (version != null) {
              steps.insert(() -> then.accept(version));
            }
            return version != null;
          } catch (MomentLostException e) {
            return true;
          }
        });
  }

  /** Waits while others unlink things, and then follows the references as they were. */
  private void lookInAMoment() {
    if (world.oneIn(2)) {
      steps.add(() -> core.openMoment(strand));
    } else { // The stripe keeps nothing for a call. One that has forked cannot move on, either.
      run(() -> strand.readView().enterCall());
      steps.add(() -> core.taskMoments().share(strand) != null);
    }
    rest();
    rest();
    look(null, found -> descend(found, 2));
    run(this::endMoment);
  }

  private void endMoment() {
    core.closeMoment(strand);
    strand.readView().leave(false);
  }

  private void descend(Holding found, int depth) {
    shed.add(found);
    Holding plant = depth == 0 ? null : take(found);
    if (plant != null) {
      cluster.trace.note(node, "gardener follows an old reference");
      look(plant, next -> descend(next, depth - 1));
    }
  }

  private void link() {
    Holding owner = world.oneIn(2) ? null : takePlant();
    Holding value =
        world.oneIn(3) ? null : garden.hasRoom() && world.oneIn(2) ? grow() : takePlant();
    Handle plant = owner == null ? null : (Handle) owner.kept();
    boolean inBucket = plant == null || world.oneIn(3);
    Handle target =
        plant == null ? bed() : inBucket ? node.handle(Garden.bucketOf(plant.id())) : plant;
    steps.add(() -> node.calls.acquire(strand, target, Mode.WRITE));
    run(() -> locked = target);
    if (inBucket && value == null) {
      steps.add(() -> node.calls.splice(strand, target, 0, VALUE + 1, 0));
    } else {
      if (inBucket) {
        steps.add(
            () ->
                node.calls.set(strand, target, 0, plant == null ? node.handle(Garden.MAP) : plant));
      }
      int slot = inBucket || world.oneIn(2) ? VALUE : 1;
      steps.add(() -> node.calls.set(strand, target, slot, value == null ? null : value.kept()));
    }
    steps.add(() -> node.calls.release(strand, target));
  }

  private Holding grow() {
    long id = garden.newPlant();
    Holding child = world.oneIn(3) ? null : takePlant();
    Handle plant = core.create(id, 1, Slots.of(id, child == null ? null : child.kept(), null));
    Holding holding = new Holding(plant, child == null ? tenure.number() : child.tenure());
    grown.add(id);
    inHand.add(holding);
    shed.add(holding);
    return holding;
  }

  /** Prefers what the node has kept through an expiry, since that may be garbage by now. */
  private @Nullable Holding takePlant() {
    List<Holding> old = shed.stream().filter(kept -> kept.tenure() != tenure.number()).toList();
    return shed.isEmpty() ? null : take(world.pick(old.isEmpty() || world.oneIn(4) ? shed : old));
  }

  private @Nullable Holding take(Holding from) {
    List<Handle> plants = from.plants();
    if (plants.isEmpty()) {
      return null;
    }
    Holding plant = new Holding(world.pick(plants), from.tenure());
    garden.checkKept(this, plant);
    inHand.add(plant);
    return plant;
  }

  private Handle bed() {
    return node.handle(world.pick(Garden.BEDS));
  }

  private void failed(HeapException failure) {
    if (String.valueOf(failure.getMessage()).contains("not in the heap")) {
      boolean reading = failure instanceof CollectedException;
      cluster.trace.note(node, reading ? "gardener reads garbage" : "gardener stores garbage");
      Promise.KEEPS_LIVE_OBJECTS.check(
          inHand.stream().anyMatch(holding -> holding.tenure() != tenure.number()),
          "%s was never away for longer than the grace, yet lost one of %s",
          node,
          inHand);
    }
    Handle lock = locked;
    if (lock != null && strand.holds(lock)) {
      steps.add(() -> node.calls.release(strand, lock));
    }
    run(this::endMoment);
    rest();
  }

  private void rest() {
    long[] untilNanos = {0};
    run(
        () -> {
          long nanos = world.between(1, maxRestNanos);
          untilNanos[0] = world.nowNanos() + nanos;
          world.after(nanos, steps::wake);
        });
    steps.add(() -> world.nowNanos() >= untilNanos[0]);
  }

  private void run(Runnable action) {
    steps.add(
        () -> {
          action.run();
          return true;
        });
  }
}
