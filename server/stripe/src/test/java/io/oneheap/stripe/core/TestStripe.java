package io.oneheap.stripe.core;

import io.oneheap.protocol.net.Connection;
import io.oneheap.protocol.net.StripeId;
import io.oneheap.protocol.net.Topology;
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
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/** Real cores on a fake clock. Networks take no time, and nor do disks unless they are held. */
final class TestStripe {
  static final int LEASE_MILLIS = (int) (ServerSettings.LEASE_NANOS / 1_000_000);
  private static final long HEAP = 42;

  final List<MemoryServer> servers = new ArrayList<>();
  final List<TestNode> nodes = new ArrayList<>();

  /** Each server's date, which stands still. */
  final long[] wallMillis = new long[3];

  /** When each server's machine last booted. Its monotonic clock starts there. */
  private final long[] bootNanos = new long[3];

  /** Where every server's store gets its memory. */
  IntFunction<ByteBuffer> memory = ByteBuffer::allocate;

  private final TestHeap heap;
  private boolean disksHeld;

  TestStripe(int size) {
    this(size, 1L << 30, ReplicaSettings.DEFAULTS);
  }

  TestStripe(int size, long capacityBytes, ReplicaSettings replica) {
    this(size, capacityBytes, replica, GarbageSettings.DEFAULTS);
  }

  TestStripe(int size, long capacityBytes, ReplicaSettings replica, GarbageSettings garbage) {
    this(new TestHeap(1, size), 0, capacityBytes, replica, garbage);
    heap.stripes.add(this);
    awaitServing();
  }

  /** Starts one of a heap's stripes. */
  TestStripe(
      TestHeap heap,
      int index,
      long capacityBytes,
      ReplicaSettings replica,
      GarbageSettings garbage) {
    this.heap = heap;
    for (int self = 0; self < heap.topology.servers(index).size(); self++) {
      MemoryDirectory directory = new MemoryDirectory();
      try {
        DataDirectory.createHeap(directory, StripeId.of(HEAP, index, heap.topology.count()));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      var settings =
          new ServerSettings(
              heap.topology,
              index,
              self,
              capacityBytes,
              Long.MAX_VALUE,
              ServerSettings.LEASE_NANOS,
              replica,
              garbage);
      servers.add(start(settings, directory));
    }
  }

  /** Starts a lone server on files that it finds. */
  TestStripe(MemoryDirectory directory) {
    heap = new TestHeap(1, 1);
    var settings =
        new ServerSettings(
            heap.topology.servers(0),
            0,
            1L << 30,
            ReplicaSettings.DEFAULTS,
            GarbageSettings.DEFAULTS);
    servers.add(start(settings, directory));
    heap.stripes.add(this);
    awaitServing();
  }

  private MemoryServer start(ServerSettings settings, MemoryDirectory directory) {
    return new MemoryServer(
        settings,
        directory,
        (address, listener) -> heap.dial(settings.stripe(), address, listener),
        () -> heap.nowNanos - bootNanos[settings.self()],
        bootNanos[settings.self()],
        () -> Instant.ofEpochMilli(wallMillis[settings.self()]),
        heap.random,
        bytes -> memory.apply(bytes));
  }

  Pipe dial(MemoryServer server, Connection.Listener listener) {
    return heap.dial(server, listener);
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
    var settings = changed(old.settings, old.settings.topology(), maxObjects, leaseNanos);
    servers.set(settings.self(), start(settings, old.directory));
    awaitServing();
  }

  private static ServerSettings changed(
      ServerSettings was, Topology topology, long maxObjects, long leaseNanos) {
    return new ServerSettings(
        topology,
        was.stripe(),
        was.self(),
        was.capacityBytes(),
        maxObjects,
        leaseNanos,
        was.replica(),
        was.garbage());
  }

  /** Kills a server, and starts it again with another list of stripes in its settings. */
  void restart(MemoryServer server, Topology topology) {
    ServerSettings was = server.settings;
    server.kill();
    servers.set(
        was.self(),
        start(changed(was, topology, was.maxObjects(), was.leaseNanos()), server.directory));
  }

  /** Kills a server, and starts it again on a directory. */
  void restart(MemoryServer server, MemoryDirectory directory) {
    server.kill();
    servers.set(server.settings.self(), start(server.settings, directory));
  }

  void reboot(MemoryServer server) {
    bootNanos[server.settings.self()] = heap.nowNanos;
    restart(server, server.directory);
  }

  void awaitServing() {
    heap.await(this::isServing);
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
    heap.tick(nanos);
  }

  /** Runs all that can happen without time passing. */
  void settle() {
    heap.settle();
  }

  /** Gives each server a pass, and returns whether any has more to do. */
  boolean work() {
    boolean busy = false;
    for (MemoryServer server : servers) {
      server.core.flush();
      busy |= server.core.isBehind();
      busy |= !disksHeld && server.runDisk();
    }
    return busy;
  }

  static MemoryDirectory copyOf(MemoryDirectory directory) throws IOException {
    MemoryDirectory copy = new MemoryDirectory();
    for (Map.Entry<String, Long> file : directory.list().entrySet()) {
      ByteBuffer bytes = ByteBuffer.allocate(file.getValue().intValue());
      directory.read(file.getKey(), 0, bytes);
      copy.create(file.getKey());
      copy.write(file.getKey(), 0, bytes.flip());
    }
    return copy;
  }
}
