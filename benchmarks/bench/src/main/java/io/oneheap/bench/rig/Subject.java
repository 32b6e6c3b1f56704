package io.oneheap.bench.rig;

import io.oneheap.bench.servers.Peer;
import io.oneheap.protocol.net.Address;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Whose servers a run measures, and where its nodes come from.
 *
 * @param peer the other product, or null for OneHeap
 * @param servers some of the servers that the user runs; if empty, the run starts its own
 * @param stripes how many stripes the heap must have, if that matters
 * @param tls whether the servers that the run starts use TLS
 * @param listen where workers offer their nodes; if null, the run starts its own
 */
public record Subject(
    @Nullable Peer peer,
    List<Address> servers,
    @Nullable Integer stripes,
    boolean tls,
    @Nullable Address listen) {
  /** OneHeap on this machine. */
  public static Subject local(int stripes) {
    return new Subject(null, List.of(), stripes, false, null);
  }

  /** Returns whether the run starts OneHeap's servers, which faults can then strike. */
  public boolean isLocal() {
    return peer == null && servers.isEmpty();
  }

  public @Nullable String peerName() {
    return peer == null ? null : peer.name();
  }
}
