package io.oneheap.simulator.replication;

import static io.oneheap.simulator.world.World.MICROSECOND;
import static io.oneheap.simulator.world.World.MILLISECOND;
import static io.oneheap.simulator.world.World.SECOND;

import io.oneheap.simulator.world.FakeDirectory;
import io.oneheap.simulator.world.FakeNetwork;
import io.oneheap.simulator.world.FakeProcess.Death;
import io.oneheap.simulator.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One seed's run: a stretch of random faults, then healing, and a demand for progress. It keeps the
 * one assumption, that a disk goes bad only while no other is: a disk is bad until its server is in
 * good standing again.
 */
final class ReplicationRun {
  /** From this seed on, servers wipe their files throughout. */
  static final long FIRST_WIPING_SEED = 1_000_000_000;

  private static final long FAULTS_NANOS = 12 * SECOND;
  private static final long HEALING_NANOS = 30 * SECOND;
  private static final int MAX_BACKUPS = 8;

  /** What a run did. Equal seeds give equal outcomes. */
  record Outcome(long records, long view, long faults, long badDisks, long wipes, long events) {}

  private final World world;
  private final ToyStripe stripe;
  private final List<Consumer<ToyServer>> faults;
  private final Map<ToyServer, List<FakeDirectory>> backups = new HashMap<>();
  private final long meanGapNanos;
  private @Nullable ToyServer badDisk;
  private boolean rotting;
  private boolean faulty = true;
  private int faultCount;
  private int badDiskCount;

  private ReplicationRun(long seed) {
    world = new World(seed);
    int servers = world.oneIn(20) ? 1 : 3;
    stripe =
        new ToyStripe(world, servers, ToyStripe.drawSettings(world), (int) world.between(0, 12));
    stripe.awaitsHeld = seed % 2 == 1;
    stripe.wipes = seed >= FIRST_WIPING_SEED;
    meanGapNanos = world.pick(List.of(30L, 100L, 300L, 700L)) * MILLISECOND;
    // Leaving some kinds out lets a run go deep with the others.
    faults = new ArrayList<>(List.of(this::crash));
    allFaults().stream().filter(fault -> !world.oneIn(3)).forEach(faults::add);
  }

  /** Throws if a promise is broken. */
  static Outcome run(long seed) {
    return new ReplicationRun(seed).run();
  }

  private Outcome run() {
    stripe.servers.forEach(server -> world.after(drawNanos(), server::start));
    world.after(drawNanos(), this::strike);
    world.runFor(FAULTS_NANOS);
    heal();
    stripe.awaitHealth(HEALING_NANOS);
    if (!rotting) {
      stripe.servers.forEach(server -> server.stop(Death.POWER_LOSS));
      stripe.servers.forEach(ToyServer::start);
      stripe.awaitHealth(HEALING_NANOS);
    }
    long view = stripe.active().orElseThrow().replica().view();
    return new Outcome(
        stripe.ledger.size(), view, faultCount, badDiskCount, stripe.wipesDone, world.eventCount());
  }

  private List<Consumer<ToyServer>> allFaults() {
    FakeNetwork network = stripe.network;
    return List.of(
        this::crashWithBadDisk,
        this::crashWithBadDisk,
        this::crashNextActive,
        this::rot,
        server -> stripe.servers.forEach(each -> stop(each, Death.POWER_LOSS)),
        server -> {
          if (server.isUp()) {
            server.process().pause();
            later(server.process()::resume);
          }
        },
        server -> during(() -> network.isolate(server.host()), network::healAll),
        server -> during(() -> network.cut(server.host(), anyHost()), network::healAll),
        server -> during(() -> network.cutOneWay(server.host(), anyHost()), network::healAll),
        server -> during(() -> network.cutOneWay(anyHost(), server.host()), network::healAll),
        server -> network.resetAny(),
        this::slowDown,
        server -> during(() -> network.setDelay(0, drawNanos() / 4), this::calmNetwork),
        server -> during(() -> server.disk.setLatency(0, drawNanos() / 4), () -> calmDisk(server)),
        server -> during(() -> server.disk.setStuck(true), () -> calmDisk(server)),
        server -> during(() -> server.disk.files().setFull(true), () -> calmDisk(server)),
        server ->
            during(
                () -> server.disk.files().failAfter(world.between(0, 9)), () -> calmDisk(server)),
        server -> during(() -> server.setNodes(0), () -> server.setNodes(1)));
  }

  private void strike() {
    if (!faulty) {
      return;
    }
    if (badDisk != null && !rotting && badDisk.isGood()) {
      badDisk = null;
    }
    ToyServer any = world.pick(stripe.servers);
    List<FakeDirectory> taken = backups.computeIfAbsent(any, unused -> new ArrayList<>());
    taken.add(any.disk.files().backup());
    if (taken.size() > MAX_BACKUPS) {
      taken.remove(world.random().nextInt(MAX_BACKUPS));
    }
    faultCount++;
    ToyServer other = world.pick(stripe.servers);
    world.pick(faults).accept(world.oneIn(3) ? stripe.active().orElse(other) : other);
    world.after(world.between(0, 2 * meanGapNanos), this::strike);
  }

  /** Lasts long enough for an active to hand over. */
  private void slowDown(ToyServer server) {
    switch (world.random().nextInt(3)) {
      case 0 -> server.disk.setLatency(20 * MILLISECOND, 60 * MILLISECOND);
      case 1 -> stripe.network.impair(server.host(), drawNanos() / 20, world.random().nextInt(6));
      default -> {
        if (server.isUp()) {
          server.process().starve(drawNanos() / 4);
        }
      }
    }
    world.after(world.between(3 * SECOND, 6 * SECOND), () -> speedUp(server));
  }

  private void speedUp(ToyServer server) {
    calmDisk(server);
    stripe.network.repair(server.host());
    if (server.isUp()) {
      server.process().starve(0);
    }
  }

  private void crash(ToyServer server) {
    stop(server, world.oneIn(2) ? Death.KILL : Death.POWER_LOSS);
  }

  private void stop(ToyServer server, Death death) {
    server.stop(death);
    later(server::start);
  }

  /** Strikes again while the view is still changing. */
  private void crashNextActive(ToyServer server) {
    crash(server);
    world.after(
        world.between(0, 6 * MILLISECOND),
        () -> {
          if (faulty) {
            crash(world.pick(stripe.servers));
          }
        });
  }

  private void crashWithBadDisk(ToyServer server) {
    crash(server);
    if (mayGoBad(server)) {
      FakeDirectory files = server.disk.files();
      List<FakeDirectory> taken = backups.getOrDefault(server, List.of());
      if (world.oneIn(3) || taken.isEmpty()) {
        files.wipe();
      } else if (world.oneIn(2)) {
        files.rollBackTo(world.pick(taken));
      } else {
        LongStream.range(0, world.between(1, 10)).forEach(unused -> files.corrupt());
      }
    }
  }

  /** Damage under a running server may lie unseen, so that disk stays the bad one to the end. */
  private void rot(ToyServer server) {
    if (world.oneIn(5) && mayGoBad(server)) {
      rotting = true;
      LongStream.range(0, world.between(1, 10)).forEach(unused -> server.disk.files().corrupt());
    }
  }

  private boolean mayGoBad(ToyServer server) {
    if (stripe.servers.size() == 1 || (badDisk != null && !badDisk.equals(server))) {
      return false;
    }
    badDisk = server;
    badDiskCount++;
    return true;
  }

  private void heal() {
    faulty = false;
    stripe.network.healAll();
    calmNetwork();
    for (ToyServer server : stripe.servers) {
      speedUp(server);
      server.setNodes(1);
      server.start();
      server.process().resume();
    }
  }

  private void calmNetwork() {
    stripe.network.setDelay(50 * MICROSECOND, 500 * MICROSECOND);
  }

  private static void calmDisk(ToyServer server) {
    server.disk.setLatency(100 * MICROSECOND, MILLISECOND);
    server.disk.setStuck(false);
    server.disk.files().setFull(false);
    server.disk.files().stopFailing();
  }

  private String anyHost() {
    return world.pick(stripe.servers).host();
  }

  private void during(Runnable begin, Runnable end) {
    begin.run();
    later(end);
  }

  private void later(Runnable action) {
    world.after(drawNanos(), action);
  }

  /** Draws from 1 ms to 2 s, with as many short times as long ones. */
  private long drawNanos() {
    return world.between(MILLISECOND, MILLISECOND << world.between(1, 11));
  }
}
