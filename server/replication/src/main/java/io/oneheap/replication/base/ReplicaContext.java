package io.oneheap.replication.base;

import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Network;
import io.oneheap.replication.disk.Disk;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** What a replica was given, and what lasts as long as it does. */
public record ReplicaContext(
    List<Address> servers,
    int self,
    Disk disk,
    Network network,
    Supplier<Uptime> uptime,
    RandomGenerator random,
    ReplicaSettings settings,
    StateMachine machine,
    Timing timing,
    StampDates dates,
    RecentWarnings warnings) {

  public boolean isAlone() {
    return servers.size() == 1;
  }

  /** Returns the only server that may lead a view. */
  public int ownerOf(long view) {
    return (int) (view % servers.size());
  }

  public Address address() {
    return servers.get(self);
  }
}
