package io.oneheap.cli;

import io.oneheap.cluster.Await;
import io.oneheap.cluster.ClusterException;
import io.oneheap.protocol.operator.Request;
import io.oneheap.server.ClusterOptions;
import io.oneheap.stripe.settings.ServerSettings;
import java.time.Duration;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "evict",
    sortOptions = false,
    description = {
      "Takes a node's locks away, by letting its lease run out. By default that takes 3 seconds.",
      "Its unsaved changes are lost. If it is alive, it then joins afresh."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the required parameter
final class EvictCommand extends Subcommand {
  private static final Duration LIMIT =
      Duration.ofNanos(ServerSettings.MAX_LEASE_NANOS).plusSeconds(30);

  @Parameters(paramLabel = "NODE", description = "Its name or id, as `oneheap nodes` shows them.")
  String node;

  @Mixin final ClusterOptions cluster = new ClusterOptions();

  @Option(names = "--json", description = "Prints one line of JSON.")
  boolean json;

  @Override
  boolean run() {
    RunningStripe stripe = new RunningStripe(cluster);
    // By id from here on, since the node may come back under its name.
    String id = stripe.order(stripe.active(), link -> link.order(Request.evict(node))).id();
    if (!Await.within(LIMIT, () -> hasExpired(stripe, id))) {
      throw new ClusterException("Node " + id + " has not expired. See `oneheap status`.");
    }
    if (json) {
      printJson(Map.of("evicted", id));
    } else {
      print("Node " + id + " has expired, and its locks are free.");
    }
    return true;
  }

  /** Repeats the order, since a new active knows nothing of it. */
  private static boolean hasExpired(RunningStripe stripe, String id) {
    return stripe
        .findActive()
        .map(active -> stripe.order(active, link -> link.order(Request.evict(id))).expired())
        .orElse(false);
  }
}
