package io.oneheap.bench.rig;

import io.oneheap.protocol.net.Address;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Whose servers a run measures, and where its nodes come from.
 *
 * @param peer the other product, or null for OneHeap
 * @param servers a stripe that the user runs; if empty, the run starts its own
 * @param listen where workers offer their nodes; if null, the run starts its own
 */
public record Subject(@Nullable Peer peer, List<Address> servers, @Nullable Address listen) {
  /** OneHeap on this machine. It is the only subject that faults can strike. */
  public static final Subject LOCAL = new Subject(null, List.of(), null);

  public @Nullable String peerName() {
    return peer == null ? null : peer.name();
  }
}
