package io.oneheap.stripe.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Connection;
import io.oneheap.protocol.net.Topology;
import io.oneheap.replication.base.ReplicaSettings;
import io.oneheap.stripe.memory.MemoryServer;
import io.oneheap.stripe.memory.Pipe;
import io.oneheap.stripe.settings.GarbageSettings;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** The clock and the network that a heap's {@link TestStripe}s share. */
final class TestHeap {
  private static final long RENEW_NANOS = 250_000_000;

  final Topology topology;
  final List<TestStripe> stripes = new ArrayList<>();
  final Random random = new Random(1);
  long nowNanos;

  private final Queue<Runnable> events = new ArrayDeque<>();
  private final List<Pipe> linksBetweenStripes = new ArrayList<>();
  private boolean linksHeld;

  TestHeap(
      int count, int size, long capacityBytes, ReplicaSettings replica, GarbageSettings garbage) {
    this(count, size);
    for (int index = 0; index < count; index++) {
      stripes.add(new TestStripe(this, index, capacityBytes, replica, garbage));
    }
    stripes.forEach(TestStripe::awaitServing);
    tick(ServerCore.TICK_NANOS); // The stripes meet.
  }

  /** Leaves it to the caller to add the stripes. */
  TestHeap(int count, int size) {
    this(new Topology(IntStream.range(0, count).mapToObj(i -> addresses(i, size)).toList()));
  }

  /** The servers' ports must count from 1. */
  TestHeap(Topology topology) {
    this.topology = topology;
  }

  private static List<Address> addresses(int stripe, int size) {
    return IntStream.rangeClosed(1, size)
        .mapToObj(i -> new Address("server", stripe * size + i))
        .toList();
  }

  TestStripe stripe(int index) {
    return stripes.get(index);
  }

  Pipe dial(MemoryServer server, Connection.Listener listener) {
    return Pipe.open(events::add, listener, server.port());
  }

  /** Dials for a server of one stripe. */
  Pipe dial(int from, Address address, Connection.Listener listener) {
    int size = topology.servers(0).size();
    int to = (address.port() - 1) / size;
    Pipe pipe = dial(stripe(to).servers.get((address.port() - 1) % size), listener);
    if (to != from) {
      linksBetweenStripes.add(pipe);
      pipe.hold(linksHeld);
    }
    return pipe;
  }

  /** Holds up, or lets through, all that one stripe sends to another. */
  void holdLinks(boolean held) {
    linksHeld = held;
    linksBetweenStripes.forEach(link -> link.hold(held));
    settle();
  }

  /** Delivers what the held links have now, and holds what that causes. */
  void letOneTripThrough() {
    linksBetweenStripes.forEach(link -> link.hold(false));
    for (int left = events.size(); left > 0; left--) {
      events.remove().run();
    }
    holdLinks(true);
  }

  /** Lets time pass until something is true. */
  void await(BooleanSupplier condition) {
    for (int ticks = 0; !condition.getAsBoolean(); ticks++) {
      assertThat(ticks).as("ticks until the condition holds").isLessThan(10_000);
      tick(ServerCore.TICK_NANOS);
    }
  }

  void tick(long nanos) {
    boolean renewalsDue = (nowNanos + nanos) / RENEW_NANOS > nowNanos / RENEW_NANOS;
    nowNanos += nanos;
    stripes.forEach(stripe -> stripe.servers.forEach(server -> server.core.tick()));
    settle();
    stripes.forEach(stripe -> stripe.nodes.forEach(TestNode::reportIfAsked));
    if (renewalsDue) {
      stripes.forEach(stripe -> stripe.nodes.forEach(TestNode::keepLease));
    }
  }

  void settle() {
    for (boolean busy = true; busy; ) {
      for (Runnable event = events.poll(); event != null; event = events.poll()) {
        event.run();
      }
      busy = false;
      for (TestStripe stripe : stripes) {
        busy |= stripe.work();
      }
      busy |= !events.isEmpty();
    }
  }
}
