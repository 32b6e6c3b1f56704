package io.oneheap.bench.rig;

import io.oneheap.admin.client.StatusClient;
import io.oneheap.bench.servers.Servers;
import io.oneheap.cluster.Await;
import io.oneheap.cluster.ClusterException;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.operator.ServerStatus;
import io.oneheap.transport.Security;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** OneHeap's servers, wherever they run, as their status shows them. */
record HeapServers(List<Address> servers, Security security) implements Servers {
  private static final Duration STATUS_LIMIT = Duration.ofSeconds(1);
  private static final Duration SERVING_LIMIT = Duration.ofSeconds(30);

  /** Waits for the servers that a user runs, and refuses a heap that holds anything. */
  static HeapServers given(List<Address> seeds, @Nullable Integer stripes, Security security) {
    ServerStatus any =
        Await.value(
                SERVING_LIMIT,
                () -> new HeapServers(seeds, security).statuses().stream().findFirst())
            .orElseThrow(() -> notServing(seeds));
    if (stripes != null && stripes != any.topology().count()) {
      throw new ClusterException(
          "The heap at %s has %d stripes. Leave out --stripes."
              .formatted(seeds, any.topology().count()));
    }
    HeapServers heap = new HeapServers(any.topology().all(), security);
    if (!Await.within(SERVING_LIMIT, heap::allInStep)) {
      throw notServing(heap.servers);
    }
    if (heap.statuses().stream().anyMatch(status -> status.contents().objects() > 0)) {
      throw new ClusterException(
          "These servers hold objects, and a benchmark would add its own for good. Start servers"
              + " on new directories for each run.");
    }
    return heap;
  }

  @Override
  public String addresses() {
    return servers.stream().map(Address::toString).collect(Collectors.joining(","));
  }

  @Override
  public List<Use> use() {
    return statuses().stream()
        .map(
            status ->
                new Use(
                    status.stripe() + "/" + status.self() + "/" + status.pid(),
                    status.cpuNanos(),
                    status.counters().nodeBytesSent() + status.counters().peerBytesSent()))
        .toList();
  }

  private boolean allInStep() {
    return statuses().stream().filter(ServerStatus::isInStep).count() == servers.size();
  }

  private List<ServerStatus> statuses() {
    return Parallel.map(servers, this::ask).stream().flatMap(Optional::stream).toList();
  }

  private Optional<ServerStatus> ask(Address server) {
    try {
      return Optional.of(StatusClient.ask(server, security, STATUS_LIMIT));
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  private static ClusterException notServing(List<Address> servers) {
    return new ClusterException(
        "The servers at " + servers + " are not all serving. `oneheap status` shows why.");
  }
}
