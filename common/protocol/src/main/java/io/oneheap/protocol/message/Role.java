package io.oneheap.protocol.message;

import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.StripeList;
import io.oneheap.protocol.net.Topology;
import java.util.List;

/**
 * What a server tells nodes about itself.
 *
 * @param heap the random number drawn when its stripe was created, or 0 if the server has none yet
 * @param active whether this server serves {@code view} now
 * @param stripe its stripe's index in {@code stripes}
 * @param self its index in {@link #servers}
 * @param batchBytes the largest batch that it has memory for, with {@link #BYTES_PER_CREATION}
 */
public record Role(
    long heap,
    long view,
    boolean active,
    int stripe,
    int self,
    StripeList stripes,
    long batchBytes) {
  public static final long ANY_BATCH = Integer.MAX_VALUE;

  /** What each new object adds to a batch's size, for its entry in a server's index. */
  public static final int BYTES_PER_CREATION = 16;

  /** In a heap of one stripe. */
  public Role(long heap, long view, boolean active, int self, List<Address> servers) {
    this(
        heap,
        view,
        active,
        0,
        self,
        StripeList.founding(heap, Topology.oneStripe(servers)),
        ANY_BATCH);
  }

  public Role with(long newHeap, long newView, boolean isActive, StripeList list) {
    return new Role(newHeap, newView, isActive, stripe, self, list, batchBytes);
  }

  public Role withBatchBytes(long bytes) {
    return new Role(heap, view, active, stripe, self, stripes, bytes);
  }

  public Topology topology() {
    return stripes.topology();
  }

  /** Returns all the servers of its stripe. */
  public List<Address> servers() {
    return topology().servers(stripe);
  }
}
