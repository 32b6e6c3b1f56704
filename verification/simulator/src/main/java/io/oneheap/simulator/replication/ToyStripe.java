package io.oneheap.simulator.replication;

import io.oneheap.protocol.net.Address;
import io.oneheap.replication.base.ReplicaSettings;
import io.oneheap.replication.storage.DataDirectory;
import io.oneheap.simulator.world.FakeNetwork;
import io.oneheap.simulator.world.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Replicas of a new heap under a steady load, in a world of their own. */
final class ToyStripe {
  static final long HEAP = 0x1EA9;

  final World world;
  final FakeNetwork network;
  final ToyLedger ledger = new ToyLedger();
  final ReplicaSettings settings;
  final int paddingChunks;
  final List<Address> addresses;
  final List<ToyServer> servers;

  /** Whether the active asks after each record of the load whether it is held. */
  boolean awaitsHeld;

  /** Whether each server wipes its files over and over, as in a purge. */
  boolean wipes;

  int wipesDone;

  /** The load: each tick, an active appends up to this many records. */
  int maxAppendsPerTick = 3;

  /** Formats the disks. No server runs yet. */
  ToyStripe(World world, int count, ReplicaSettings settings, int paddingChunks) {
    this.world = world;
    this.network = new FakeNetwork(world);
    this.settings = settings;
    this.paddingChunks = paddingChunks;
    this.addresses = IntStream.range(0, count).mapToObj(i -> new Address("s" + i, 7800)).toList();
    this.servers = new ArrayList<>();
    addresses.forEach(address -> servers.add(new ToyServer(this, address)));
    try {
      for (ToyServer server : servers) {
        DataDirectory.createHeap(server.disk.files(), HEAP);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Draws sizes so small that segments, snapshots and cuts all happen many times a second. */
  static ReplicaSettings drawSettings(World world) {
    return new ReplicaSettings(
        ReplicaSettings.DEFAULTS.silenceNanos(),
        (int) world.between(64, 512),
        (int) world.between(2 << 10, 16 << 10),
        world.between(0, 4 << 10),
        world.between(1 << 10, 8 << 10),
        world.between(8 << 10, 32 << 10),
        world.between(2 << 10, 16 << 10),
        world.between(64 << 10, 1 << 20),
        1 << 20);
  }

  /** Returns the server that serves the highest view. */
  Optional<ToyServer> active() {
    return servers.stream()
        .filter(ToyServer::isActive)
        .max(Comparator.comparingLong(server -> server.replica().view()));
  }

  /** Runs until a condition holds, and fails if that takes too long. Returns the time taken. */
  long await(String what, long limitNanos, BooleanSupplier condition) {
    long startNanos = world.nowNanos();
    ToyLedger.require(
        world.runUntil(condition, limitNanos),
        () -> "no progress: waited in vain until " + what + " " + servers);
    return world.nowNanos() - startNanos;
  }

  /** Demands that all servers are in good standing, and apply records saved from now on. */
  void awaitHealth(long limitNanos) {
    int goal = ledger.size() + 10;
    await(
        "every server is in step",
        limitNanos,
        () ->
            servers.stream().allMatch(s -> s.isUp() && s.machine().count() >= goal && s.isGood())
                && active().isPresent());
  }
}
