package io.oneheap.simulator;

import io.oneheap.simulator.cluster.Setup;
import io.oneheap.simulator.cluster.SimulatedCluster;
import io.oneheap.simulator.faults.Faults;
import io.oneheap.simulator.workload.Counts;
import io.oneheap.simulator.workload.Garden;
import io.oneheap.simulator.workload.RaceCheck;
import io.oneheap.simulator.workload.Tills;
import io.oneheap.simulator.workload.Train;
import io.oneheap.simulator.workload.Transfers;
import io.oneheap.simulator.world.World;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A cluster, with the faults that can harm it and the special workloads that can run on it. */
final class Simulation extends SimulatedCluster {
  final Faults faults = new Faults(this);
  final Garden garden = new Garden(this);
  final Tills tills = new Tills(this, garden);
  final Transfers transfers = new Transfers(this, garden);
  final Train train = new Train(this);
  final RaceCheck races = new RaceCheck(this);
  final Counts counts = new Counts(this);

  Simulation(World world, Setup setup, @Nullable Consumer<String> lines) {
    this(world, setup, 0, lines);
  }

  Simulation(World world, Setup setup, int spares, @Nullable Consumer<String> lines) {
    super(world, setup, spares, lines);
  }
}
