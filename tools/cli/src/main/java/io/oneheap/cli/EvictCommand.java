package io.oneheap.cli;

import io.oneheap.admin.client.Actives;
import io.oneheap.admin.client.OperatorLink;
import io.oneheap.admin.inspect.Nodes;
import io.oneheap.cluster.Await;
import io.oneheap.cluster.ClusterException;
import io.oneheap.protocol.operator.Request;
import io.oneheap.server.ClusterOptions;
import io.oneheap.stripe.settings.ServerSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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

  // Turn it on for scripts, which can parse it. Off, since people read the text. It has no measured
  // gain; journal/decisions/operations.md covers the command.
  @Option(names = "--json", description = "Prints one line of JSON.")
  boolean json;

  @Override
  boolean run() {
    RunningHeap heap = new RunningHeap(cluster).survey();
    // By its ids from here on, since the node may come back under its name.
    Map<Integer, String> ids = idsByStripe(heap);
    String id = ids.values().iterator().next();
    List<Integer> unasked =
        IntStream.range(0, heap.stripes())
            .filter(i -> heap.findActive(i).isEmpty())
            .boxed()
            .toList();
    if (!Await.within(LIMIT, () -> haveExpired(heap.survey(), ids))) {
      throw new ClusterException("Node " + id + " has not expired. See `oneheap status`.");
    }
    if (!unasked.isEmpty()) {
      throw new ClusterException(
          "Node %s may keep its locks on the stripes %s, which have no active. Run this again later."
              .formatted(id, unasked));
    }
    if (json) {
      printJson(Map.of("evicted", id));
    } else {
      print("Node " + id + " has expired, and its locks are free.");
    }
    return true;
  }

  /** Returns the node's incarnation on each stripe that has an active and knows it. */
  private Map<Integer, String> idsByStripe(RunningHeap heap) {
    List<Nodes.Member> members;
    try (Actives actives = heap.links(OperatorLink.ORDER_LIMIT)) {
      members = Nodes.members(actives);
    } catch (IOException e) {
      throw new ClusterException(String.valueOf(e.getMessage()));
    }
    List<Nodes.Member> named = members.stream().filter(member -> member.isCalled(node)).toList();
    if (named.size() > 1) {
      throw new ClusterException(
          "Several nodes have that name. Give one's id: "
              + named.stream().map(Nodes.Member::id).collect(Collectors.joining(", ")));
    }
    Map<Integer, String> ids = new TreeMap<>();
    if (named.isEmpty()) { // The first stripe knows whether it has expired already.
      String former = heap.order(heap.active(0), link -> link.order(Request.evict(node))).id();
      ids.put(0, former);
      // An earlier call may have been cut short, and left the node its locks on the other stripes.
      named = members.stream().filter(member -> member.mayHaveHad(former)).toList();
    }
    for (Nodes.Member member : named) {
      member
          .byStripe()
          .forEach((stripe, one) -> ids.putIfAbsent(stripe, Long.toHexString(one.incarnation())));
    }
    return ids;
  }

  /** Repeats the orders, since a new active knows nothing of them. */
  private static boolean haveExpired(RunningHeap heap, Map<Integer, String> ids) {
    ids.entrySet()
        .removeIf(
            id ->
                heap.findActive(id.getKey())
                    .map(
                        active ->
                            heap.order(active, link -> link.order(Request.evict(id.getValue())))
                                .expired())
                    .orElse(false));
    return ids.isEmpty();
  }
}
