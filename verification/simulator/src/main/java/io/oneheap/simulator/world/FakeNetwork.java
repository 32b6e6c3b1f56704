package io.oneheap.simulator.world;

import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Connection;
import io.oneheap.protocol.net.Network;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Connections between hosts that behave as TCP does: frames keep their order, a partition holds
 * them until it heals, and a break loses a suffix. Different connections overtake each other.
 */
public final class FakeNetwork {
  private record Route(String from, String to) {}

  record Port(FakeProcess process, Connection.Listener listener) {}

  private record Impairment(long delayNanos, int lossPercent) {}

  /** What all of a host's connections share. */
  private static final class Uplink {
    final long bytesPerSecond;
    final long queueNanos;
    long freeAtNanos;

    Uplink(long bytesPerSecond, long queueNanos) {
      this.bytesPerSecond = bytesPerSecond;
      this.queueNanos = queueNanos;
    }
  }

  private static final long RETRANSMIT_NANOS = 200 * World.MILLISECOND;

  private final World world;
  private final Map<Address, Port> ports = new HashMap<>();
  private final Map<String, FakeProcess> processes = new HashMap<>();
  private final Set<String> unpowered = new HashSet<>();
  private final Set<Route> cuts = new HashSet<>();
  private final Map<String, Impairment> impairments = new HashMap<>();
  private final Map<String, Uplink> uplinks = new HashMap<>();
  private final Map<Route, Long> slowRoutes = new HashMap<>();
  private final Map<Route, Integer> lossyRoutes = new HashMap<>();
  private final Set<FakeSocket> sockets = new LinkedHashSet<>();
  private long minDelayNanos = 50 * World.MICROSECOND;
  private long maxDelayNanos = 500 * World.MICROSECOND;

  public FakeNetwork(World world) {
    this.world = world;
  }

  /** Returns the network as a process sees it. A host runs one process at a time. */
  public Network of(FakeProcess process) {
    plugIn(process);
    return (address, listener) -> FakeSocket.dial(this, world, process, address, listener);
  }

  /** Gives every connection to an address on the process's host to {@code listener}. */
  public void listen(FakeProcess process, Address address, Connection.Listener listener) {
    if (!address.host().equals(process.host())) {
      throw new IllegalArgumentException(address + " is not on " + process.host());
    }
    plugIn(process);
    ports.put(address, new Port(process, listener));
  }

  /** Sets the range of one-way delays from now on. */
  public void setDelay(long minNanos, long maxNanos) {
    minDelayNanos = minNanos;
    maxDelayNanos = maxNanos;
  }

  /** Delays all that a host sends, and makes some of it wait to be sent again, as if lost. */
  public void impair(String host, long delayNanos, int lossPercent) {
    impairments.put(host, new Impairment(delayNanos, lossPercent));
  }

  /** Delays what one host sends to another. */
  public void slowRoute(String from, String to, long delayNanos) {
    slowRoutes.put(new Route(from, to), delayNanos);
  }

  /** Makes some of what one host sends to another wait to be sent again, as if lost. */
  public void loseOnRoute(String from, String to, int percent) {
    lossyRoutes.put(new Route(from, to), percent);
  }

  /** Limits what a host sends. A frame that finds a longer queue than this is lost once. */
  public void limitRate(String host, long bytesPerSecond, long queueNanos) {
    uplinks.put(host, new Uplink(bytesPerSecond, queueNanos));
  }

  public void repair(String host) {
    impairments.remove(host);
  }

  /** Holds whatever one host sends to another. The other way still works. */
  public void cutOneWay(String from, String to) {
    cuts.add(new Route(from, to));
  }

  public void cut(String host, String other) {
    cutOneWay(host, other);
    cutOneWay(other, host);
  }

  /** Cuts a host off from every other that has run a process. */
  public void isolate(String host) {
    processes.keySet().forEach(other -> cut(host, other));
  }

  public void heal(String host, String other) {
    cuts.remove(new Route(host, other));
    cuts.remove(new Route(other, host));
  }

  public void healAll() {
    cuts.clear();
  }

  /** Breaks the connections between two hosts. Each end hears of it, at its own time. */
  public void reset(String host, String other) {
    select(socket -> socket.joins(host, other)).forEach(FakeSocket::reset);
  }

  /** Breaks one connection, drawn at random. */
  public void resetAny() {
    if (!sockets.isEmpty()) {
      world.pick(List.copyOf(sockets)).reset();
    }
  }

  boolean reaches(String from, String to) {
    return !unpowered.contains(to) && (cuts.isEmpty() || !cuts.contains(new Route(from, to)));
  }

  long drawDelayNanos(String from, String to) {
    long nanos = world.between(minDelayNanos, maxDelayNanos);
    nanos += slowRoutes.isEmpty() ? 0 : slowRoutes.getOrDefault(new Route(from, to), 0L);
    int lossPercent = lossyRoutes.isEmpty() ? 0 : lossyRoutes.getOrDefault(new Route(from, to), 0);
    nanos += lossPercent > 0 && world.random().nextInt(100) < lossPercent ? RETRANSMIT_NANOS : 0;
    Impairment impairment = impairments.get(from);
    if (impairment == null) {
      return nanos;
    }
    boolean lost = world.random().nextInt(100) < impairment.lossPercent;
    return nanos + impairment.delayNanos + (lost ? RETRANSMIT_NANOS : 0);
  }

  /** Queues a frame on its host's link, and returns how long it takes to leave. */
  long enqueue(String from, int bytes) {
    Uplink uplink = uplinks.isEmpty() ? null : uplinks.get(from);
    if (uplink == null) {
      return 0;
    }
    long waitNanos = Math.max(0, uplink.freeAtNanos - world.nowNanos());
    long sendNanos = bytes * World.SECOND / uplink.bytesPerSecond;
    uplink.freeAtNanos = world.nowNanos() + waitNanos + sendNanos;
    return sendNanos + (waitNanos > uplink.queueNanos ? RETRANSMIT_NANOS : waitNanos);
  }

  @Nullable Port port(Address address) {
    Port port = ports.get(address);
    return port != null && port.process.isAlive() ? port : null;
  }

  void add(FakeSocket socket) {
    sockets.add(socket);
  }

  void remove(FakeSocket socket) {
    sockets.remove(socket);
  }

  private void plugIn(FakeProcess process) {
    if (!process.equals(processes.put(process.host(), process))) {
      unpowered.remove(process.host());
      process.onDeath(
          death -> {
            if (death == FakeProcess.Death.POWER_LOSS) {
              unpowered.add(process.host());
            }
            select(socket -> socket.belongsTo(process)).forEach(socket -> socket.orphan(death));
          });
    }
  }

  private List<FakeSocket> select(Predicate<FakeSocket> test) {
    return sockets.stream().filter(test).toList();
  }
}
