package io.oneheap.stripe.settings;

import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Topology;
import io.oneheap.replication.base.ReplicaSettings;
import java.util.List;
import java.util.Set;

/**
 * How one server is set up.
 *
 * @param topology the servers as they were listed at the start; see {@link KnownStripes}. A stripe
 *     has three, or one for development.
 * @param stripe the index of this server's stripe
 * @param self this server's index in {@link #servers}
 * @param capacityBytes while this server is active and its store is this large, batches that would
 *     grow the store are refused
 * @param maxObjects the same, for the number of objects
 */
public record ServerSettings(
    Topology topology,
    int stripe,
    int self,
    long capacityBytes,
    long maxObjects,
    long leaseNanos,
    ReplicaSettings replica,
    GarbageSettings garbage) {
  /** How often a server runs its timers. */
  public static final long TICK_NANOS = 5_000_000;

  /** The default lease. A log that names no length was written with this one. */
  public static final long LEASE_NANOS = 3_000_000_000L;

  public static final long MAX_LEASE_NANOS = 60_000_000_000L;

  /** Nodes renew four times a second. */
  private static final long MIN_LEASE_NANOS = 1_000_000_000;

  private static final long MAX_PAST_BYTES = 128 << 20;

  public ServerSettings {
    if (stripe < 0 || stripe >= topology.count()) {
      throw new IllegalArgumentException(
          "The stripe must be from 0 to " + (topology.count() - 1) + ", not " + stripe + ".");
    }
    List<Address> servers = topology.servers(stripe);
    if (servers.size() != 1 && servers.size() != 3) {
      throw new IllegalArgumentException(
          "A stripe has three servers, or one for development, not " + servers.size() + ".");
    }
    if (Set.copyOf(servers).size() != servers.size()) {
      throw new IllegalArgumentException("Each server needs its own address: " + servers);
    }
    if (self < 0 || self >= servers.size()) {
      throw new IllegalArgumentException(
          "The index must be from 0 to " + (servers.size() - 1) + ", not " + self + ".");
    }
    if (capacityBytes <= 0) {
      throw new IllegalArgumentException("The capacity must be positive.");
    }
    if (leaseNanos < MIN_LEASE_NANOS || leaseNanos > MAX_LEASE_NANOS) {
      throw new IllegalArgumentException("The lease must be from 1s to 60s.");
    }
  }

  /** In a heap of one stripe. */
  public ServerSettings(
      List<Address> servers,
      int self,
      long capacityBytes,
      long maxObjects,
      long leaseNanos,
      ReplicaSettings replica,
      GarbageSettings garbage) {
    this(
        Topology.oneStripe(servers),
        0,
        self,
        capacityBytes,
        maxObjects,
        leaseNanos,
        replica,
        garbage);
  }

  /** Also with the default lease, and no limit on the number of objects. */
  public ServerSettings(
      List<Address> servers,
      int self,
      long capacityBytes,
      ReplicaSettings replica,
      GarbageSettings garbage) {
    this(servers, self, capacityBytes, Long.MAX_VALUE, LEASE_NANOS, replica, garbage);
  }

  /** Returns the servers of this server's stripe. */
  public List<Address> servers() {
    return topology.servers(stripe);
  }

  /** Returns the room for what recent batches replaced, from which moments are read. */
  public long pastBytes() {
    return Math.min(capacityBytes / 4, MAX_PAST_BYTES);
  }
}
