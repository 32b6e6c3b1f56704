package io.oneheap.bench.rig;

import io.oneheap.bench.servers.Peer;
import io.oneheap.protocol.net.Address;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Whose servers a run measures, and where its nodes come from.
 *
 * @param peer the other product, or null for OneHeap
 * @param servers a stripe that the user runs; if empty, the run starts its own
 * @param tls whether the servers that the run starts use TLS
 * @param listen where workers offer their nodes; if null, the run starts its own
 */
public record Subject(
    @Nullable Peer peer, List<Address> servers, boolean tls, @Nullable Address listen) {
  /** OneHeap on this machine. */
  public static final Subject LOCAL = new Subject(null, List.of(), false, null);

  /** Returns whether the run starts OneHeap's servers, which faults can then strike. */
  public boolean isLocal() {
    return peer == null && servers.isEmpty();
  }

  public @Nullable String peerName() {
    return peer == null ? null : peer.name();
  }
}
