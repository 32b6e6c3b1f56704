package io.oneheap.simulator.replication;

import static io.oneheap.simulator.world.World.MILLISECOND;
import static io.oneheap.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.replication.base.ReplicaSettings;
import io.oneheap.simulator.world.FakeNetwork;
import io.oneheap.simulator.world.FakeProcess.Death;
import io.oneheap.simulator.world.World;
import java.util.List;
import java.util.function.BooleanSupplier;

/** A healthy stripe under load, where {@code a} is active and {@code b} and {@code c} mirror. */
abstract class Story {
  static final ReplicaSettings SETTINGS =
      new ReplicaSettings(
          ReplicaSettings.DEFAULTS.silenceNanos(),
          256,
          8 << 10,
          16 << 10,
          1 << 10,
          64 << 10,
          32 << 10,
          1 << 20,
          1 << 20);

  final World world = new World(1);
  final ToyStripe stripe;
  final FakeNetwork network;
  final ToyServer a;
  final ToyServer b;
  final ToyServer c;

  Story() {
    this(SETTINGS);
  }

  Story(ReplicaSettings settings) {
    stripe = new ToyStripe(world, 3, settings, 40);
    network = stripe.network;
    stripe.servers.forEach(ToyServer::start);
    awaitHealth();
    a = active();
    List<ToyServer> mirrors = stripe.servers.stream().filter(server -> server != a).toList();
    b = mirrors.get(0);
    c = mirrors.get(1);
  }

  ToyServer active() {
    return stripe.active().orElseThrow();
  }

  int saved() {
    return stripe.ledger.size();
  }

  long await(BooleanSupplier condition) {
    return stripe.await("the story goes on", 60 * SECOND, condition);
  }

  void awaitHealth() {
    stripe.awaitHealth(30 * SECOND);
  }

  /** Returns how long it takes until a server other than {@code old} saves a record. */
  long awaitSuccessorOf(ToyServer old) {
    long nanos = await(() -> stripe.active().filter(server -> server != old).isPresent());
    int before = saved();
    return nanos + await(() -> saved() > before);
  }

  /** Runs until the log of an active has passed the next snapshots and been cut at least once. */
  void outrunTheLog() {
    long goal = active().status().end() + 3 * SETTINGS.lagBytes();
    await(() -> active().status().snapshot() > goal);
  }

  void restartEmpty(ToyServer server) {
    server.stop(Death.KILL);
    server.disk.files().wipe();
    server.start();
  }

  void assertNothingIsSavedFor(long nanos) {
    world.runFor(20 * MILLISECOND); // What was in flight may still land.
    int before = saved();
    world.runFor(nanos);
    assertThat(saved()).isEqualTo(before);
  }

  void assertServiceIsUndisturbedFor(long nanos) {
    ToyServer active = active();
    long view = active.replica().view();
    for (long passed = 0; passed < nanos; passed += 100 * MILLISECOND) {
      int before = saved();
      world.runFor(100 * MILLISECOND);
      assertThat(saved()).isGreaterThan(before);
    }
    assertThat(active.isActive()).isTrue();
    assertThat(active.replica().view()).isEqualTo(view);
  }
}
