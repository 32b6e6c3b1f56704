package io.oneheap.bench.servers;

import io.oneheap.bench.workload.Desk;
import io.oneheap.bench.workload.Scale;
import io.oneheap.bench.workload.Workload;
import io.oneheap.bench.workload.WorkloadKind;
import io.oneheap.cluster.Jvm;
import io.oneheap.protocol.net.Address;
import java.util.List;
import java.util.ServiceLoader;

/** Another product, set up for the same work. The peers module provides them, if it is built. */
public interface Peer {
  /** How that module offers its peers. */
  interface Catalog {
    List<Peer> peers();
  }

  /** Throws {@link IllegalArgumentException}, with the choices, if there is none of this name. */
  static Peer named(String name) {
    List<Peer> all =
        ServiceLoader.load(Catalog.class).findFirst().map(Catalog::peers).orElse(List.of());
    return all.stream()
        .filter(peer -> peer.name().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "There is no peer %s. This build has %s."
                        .formatted(name, all.stream().map(Peer::name).toList())));
  }

  String name();

  boolean runs(WorkloadKind workload);

  /** Returns false if the data ends with its nodes, which leaves nothing to audit. */
  default boolean keepsData() {
    return true;
  }

  /** Returns whether it drops some changes by design. Its audit then reports, but fails no run. */
  default boolean losesUpdates() {
    return false;
  }

  /** Starts its servers on the loopback address and on the CPUs of {@code jvm}. */
  Servers start(WorkloadKind workload, Workspace workspace, Jvm jvm);

  /** Called on a node. A near cache may take up to {@code cacheBytes}. */
  Desk connect(List<Address> servers, long cacheBytes);

  /** Does {@link #connect}, and returns a workload that it {@link #runs}. */
  default Workload open(WorkloadKind kind, Scale scale, List<Address> servers, long cacheBytes) {
    return kind.open(connect(servers, cacheBytes), scale);
  }
}
