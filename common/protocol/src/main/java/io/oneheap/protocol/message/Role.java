package io.oneheap.protocol.message;

import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Topology;
import java.util.List;

/**
 * What a server tells nodes about itself.
 *
 * @param heap the random number drawn when its stripe was created, or 0 if the server has none yet
 * @param active whether this server serves {@code view} now
 * @param stripe its stripe's index in {@code topology}
 * @param self its index in {@link #servers}
 */
public record Role(long heap, long view, boolean active, int stripe, int self, Topology topology) {
  /** In a heap of one stripe. */
  public Role(long heap, long view, boolean active, int self, List<Address> servers) {
    this(heap, view, active, 0, self, Topology.oneStripe(servers));
  }

  /** Returns all the servers of its stripe. */
  public List<Address> servers() {
    return topology.servers(stripe);
  }
}
