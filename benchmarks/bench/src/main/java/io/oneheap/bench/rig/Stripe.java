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

/** OneHeap's servers, wherever they run, as their status shows them. */
record Stripe(List<Address> servers, Security security) implements Servers {
  private static final Duration STATUS_LIMIT = Duration.ofSeconds(1);
  private static final Duration SERVING_LIMIT = Duration.ofSeconds(30);

  /** Waits for the stripe that a user runs, and refuses one that holds anything. */
  static Stripe given(List<Address> seeds, Security security) {
    ServerStatus any =
        Await.value(
                SERVING_LIMIT, () -> new Stripe(seeds, security).statuses().stream().findFirst())
            .orElseThrow(() -> notServing(seeds));
    Stripe stripe = new Stripe(any.servers(), security);
    if (!Await.within(SERVING_LIMIT, stripe::allInStep)) {
      throw notServing(stripe.servers);
    }
    if (stripe.statuses().stream().anyMatch(status -> status.contents().objects() > 0)) {
      throw new ClusterException(
          "These servers hold objects, and a benchmark would add its own for good. Start servers"
              + " on new directories for each run.");
    }
    return stripe;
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
                    status.self() + "/" + status.pid(),
                    status.cpuNanos(),
                    status.counters().nodeBytesSent() + status.counters().peerBytesSent()))
        .toList();
  }

  private boolean allInStep() {
    return statuses().stream().filter(ServerStatus::isInStep).count() == servers.size();
  }

  private List<ServerStatus> statuses() {
    return servers.stream().flatMap(server -> ask(server).stream()).toList();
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
