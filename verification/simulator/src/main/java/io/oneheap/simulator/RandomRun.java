package io.oneheap.simulator;

import io.oneheap.simulator.cluster.Setup;
import io.oneheap.simulator.cluster.SimulatedServer;
import io.oneheap.simulator.world.World;
import io.oneheap.stripe.settings.GarbageSettings;
import java.util.List;
import java.util.SortedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One seed: its settings, its programs, its faults and its audit. */
final class RandomRun {
  private RandomRun() {}

  /** Returns the counts of what the run did, or throws if a promise or a core broke. */
  static SortedMap<String, Long> run(long seed, @Nullable Consumer<String> lines) {
    World world = new World(seed);
    Simulation simulation = new Simulation(world, drawSetup(world), lines);
    simulation.trace.note("", "seeds", seed, simulation.setup);
    long delayNanos = world.pick(List.of(100, 500, 2000)) * World.MICROSECOND;
    Runnable normalNetwork = () -> simulation.network.setDelay(delayNanos / 10, delayNanos);
    normalNetwork.run();
    for (SimulatedServer server : simulation.servers) {
      long latencyNanos = world.pick(List.of(100, 1000, 1000, 8000)) * World.MICROSECOND;
      server.disk.setLatency(latencyNanos / 10, latencyNanos);
    }
    if (!simulation.setup.garbage().equals(GarbageSettings.DEFAULTS)) {
      simulation.garden.open();
    }
    if (world.oneIn(2)) {
      simulation.tills.open();
      simulation.transfers.open();
      simulation.races.ship();
    }
    if (world.oneIn(2)) {
      simulation.races.open();
    }
    RandomWorkload workload = new RandomWorkload(simulation);
    for (long count = world.between(2, 4); count > 0; count--) {
      workload.startNode("n" + count);
    }
    workload.rush(20 * World.MILLISECOND);
    RandomFaults nemesis = new RandomFaults(simulation, workload, normalNetwork);
    world.runFor(world.between(World.SECOND, 8 * World.SECOND));
    if (!world.oneIn(4)) {
      nemesis.relent();
      world.runUntil(simulation.faults::areAllHealed, 8 * World.SECOND);
    }
    nemesis.stop();
    workload.rush(10 * World.MILLISECOND);
    world.runFor(20 * World.MILLISECOND);
    workload.stop();
    nemesis.outlastEvictions();
    new Audit(simulation).run(world.oneIn(4));
    simulation.trace.add("events", world.eventCount());
    simulation.trace.add("simulated seconds", world.nowNanos() / World.SECOND);
    return simulation.trace.counts();
  }

  private static Setup drawSetup(World world) {
    return new Setup(
        (int) world.between(1, 4),
        (int) world.between(1, 3),
        world.oneIn(2) ? Setup.MAX_DRIFT : 0,
        world.pick(List.of(200, 1500, 30_000, 30_000)) * World.MILLISECOND,
        world.oneIn(4) ? world.between(0, 1500) : Setup.ROOMY,
        Setup.replica(
            world.pick(List.of(2 << 10, 16 << 10)), world.pick(List.of(1 << 10, 8 << 10, 1 << 20))),
        world.oneIn(2) ? GarbageSettings.DEFAULTS : drawBriskCollection(world));
  }

  /** Many cycles fit in a run with these, so it gets a garden. */
  private static GarbageSettings drawBriskCollection(World world) {
    long restNanos = world.pick(List.of(5, 30, 100)) * World.MILLISECOND;
    long graceNanos = world.pick(List.of(0, 0, 1, 4)) * World.SECOND;
    long momentNanos = world.pick(List.of(0, 100, 500)) * World.MILLISECOND;
    return new GarbageSettings(
        world.pick(List.of(4, 32, 4096)), restNanos, 0, graceNanos, momentNanos);
  }
}
