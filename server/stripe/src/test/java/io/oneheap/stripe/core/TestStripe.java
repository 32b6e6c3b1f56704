package io.oneheap.stripe.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Connection;
import io.oneheap.protocol.operator.ServerStatus;
import io.oneheap.replication.base.ReplicaSettings;
import io.oneheap.replication.storage.DataDirectory;
import io.oneheap.stripe.memory.MemoryDirectory;
import io.oneheap.stripe.memory.MemoryServer;
import io.oneheap.stripe.memory.Pipe;
import io.oneheap.stripe.settings.GarbageSettings;
import io.oneheap.stripe.settings.ServerSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.stream.IntStream;

/** Real cores on a fake clock. Networks take no time, and nor do disks unless they are held. */
final class TestStripe {
  static final int LEASE_MILLIS = (int) (ServerSettings.LEASE_NANOS / 1_000_000);
  private static final long HEAP = 42;
  private static final long RENEW_NANOS = 250_000_000;

  final List<MemoryServer> servers = new ArrayList<>();
  private final List<TestNode> nodes = new ArrayList<>();
  private final Queue<Runnable> events = new ArrayDeque<>();
  private final Random random = new Random(1);
  private long nowNanos;
  private boolean disksHeld;

  TestStripe(int size) {
    this(size, 1L << 30, ReplicaSettings.DEFAULTS);
  }

  TestStripe(int size, long capacityBytes, ReplicaSettings replica) {
    this(size, capacityBytes, replica, GarbageSettings.DEFAULTS);
  }

  TestStripe(int size, long capacityBytes, ReplicaSettings replica, GarbageSettings garbage) {
    List<Address> addresses =
        IntStream.range(0, size).mapToObj(i -> new Address("server", i + 1)).toList();
    for (int i = 0; i < size; i++) {
      MemoryDirectory directory = new MemoryDirectory();
      try {
        DataDirectory.createHeap(directory, HEAP);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      servers.add(
          start(new ServerSettings(addresses, i, capacityBytes, replica, garbage), directory));
    }
    awaitServing();
  }

  /** Starts a lone server on files that it finds. */
  TestStripe(MemoryDirectory directory) {
    List<Address> address = List.of(new Address("server", 1));
    var settings =
        new ServerSettings(
            address, 0, 1L << 30, ReplicaSettings.DEFAULTS, GarbageSettings.DEFAULTS);
    servers.add(start(settings, directory));
    awaitServing();
  }

  private MemoryServer start(ServerSettings settings, MemoryDirectory directory) {
    return new MemoryServer(
        settings,
        directory,
        (address, listener) -> dial(servers.get(address.port() - 1), listener),
        () -> nowNanos,
        random,
        ByteBuffer::allocate);
  }

  Pipe dial(MemoryServer server, Connection.Listener listener) {
    return Pipe.open(events::add, listener, server.port());
  }

  MemoryServer active() {
    return servers.stream().filter(s -> s.core.status().isActive()).findFirst().orElseThrow();
  }

  ServerStatus status() {
    return active().core.status();
  }

  /** Returns a node that has not yet connected. */
  TestNode stranger() {
    TestNode node = new TestNode(this, nodes.size() + 1);
    nodes.add(node);
    return node;
  }

  /** Returns a node that has joined and been welcomed. */
  TestNode node() {
    TestNode node = stranger();
    node.checkIn(stripe -> {});
    node.hears("welcome 0");
    return node;
  }

  /** Kills the active, starts it again on its disk, and waits until all servers are in step. */
  void failOver() {
    failOver(active().settings.maxObjects(), active().settings.leaseNanos());
  }

  /** The same, with other settings. */
  void failOver(long maxObjects, long leaseNanos) {
    MemoryServer old = active();
    old.kill();
    disksHeld = false;
    ServerSettings was = old.settings;
    var settings =
        new ServerSettings(
            was.servers(),
            was.self(),
            was.capacityBytes(),
            maxObjects,
            leaseNanos,
            was.replica(),
            was.garbage());
    servers.set(was.self(), start(settings, old.directory));
    awaitServing();
  }

  void awaitServing() {
    for (int ticks = 0; !isServing(); ticks++) {
      assertThat(ticks).as("ticks until the stripe serves").isLessThan(10_000);
      tick(ServerCore.TICK_NANOS);
    }
  }

  private boolean isServing() {
    List<ServerStatus> all = servers.stream().map(server -> server.core.status()).toList();
    return all.stream().allMatch(ServerStatus::isInStep)
        && all.stream().anyMatch(ServerStatus::isActive);
  }

  void holdDisks() {
    disksHeld = true;
  }

  void releaseDisks() {
    disksHeld = false;
    settle();
  }

  /** Lets time pass, while every node that is not frozen renews its lease. */
  void pass(long millis) {
    for (long left = millis * 1_000_000; left > 0; left -= ServerCore.TICK_NANOS) {
      tick(ServerCore.TICK_NANOS);
    }
  }

  /** Lets time pass in one step, as it does for a process that is paused. */
  void tick(long nanos) {
    boolean renewalsDue = (nowNanos + nanos) / RENEW_NANOS > nowNanos / RENEW_NANOS;
    nowNanos += nanos;
    servers.forEach(server -> server.core.tick());
    settle();
    nodes.forEach(TestNode::reportIfAsked);
    if (renewalsDue) {
      nodes.forEach(TestNode::keepLease);
    }
  }

  /** Runs all that can happen without time passing. */
  void settle() {
    for (boolean busy = true; busy; ) {
      for (Runnable event = events.poll(); event != null; event = events.poll()) {
        event.run();
      }
      busy = false;
      for (MemoryServer server : servers) {
        server.core.flush();
        busy |= server.core.isBehind();
        busy |= !disksHeld && server.runDisk();
      }
      busy |= !events.isEmpty();
    }
  }
}
