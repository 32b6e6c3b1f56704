package io.oneheap.cli;

import io.oneheap.admin.client.OperatorLink;
import io.oneheap.cli.RunningHeap.Server;
import io.oneheap.cluster.Await;
import io.oneheap.cluster.ClusterException;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.operator.Request;
import io.oneheap.server.ClusterOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "switchover",
    sortOptions = false,
    description = {
      "Makes a mirror the active. Nodes keep their locks, and no call fails.",
      "It changes nothing unless that mirror is in step."
    })
final class SwitchoverCommand extends Subcommand {
  @Option(
      names = "--to",
      paramLabel = "HOST:PORT",
      description = "The mirror, as `status` shows it. Default: the one that is furthest on.")
  @Nullable Address to;

  @Option(names = "--stripe", paramLabel = "N", description = "Which stripe, if there are several.")
  @Nullable Integer stripe;

  @Option(
      names = "--from",
      paramLabel = "HOST",
      description = "Moves every active off this machine.")
  @Nullable String from;

  @Mixin final ClusterOptions cluster = new ClusterOptions();

  // Turn it on for scripts, which can parse it. Off, since people read the text. It has no measured
  // gain; journal/decisions/operations.md covers the command.
  @Option(names = "--json", description = "Prints one line of JSON.")
  boolean json;

  /** What {@code --json} prints. */
  private record Result(String active, long view, int stripe) {}

  @Override
  boolean run() {
    require(
        from == null || (to == null && stripe == null), "--from goes without --to and --stripe");
    RunningHeap heap = new RunningHeap(cluster).survey();
    List<Result> results = new ArrayList<>();
    for (Server old : from == null ? List.of(chosen(heap)) : activesOn(heap, from)) {
      Server active = old.address().equals(to) ? old : handOver(heap, old);
      Result result =
          new Result(active.address().toString(), active.status().view(), active.status().stripe());
      results.add(result);
      if (!json) {
        String ofStripe = heap.stripes() == 1 ? "" : " of stripe " + result.stripe();
        print(result.active() + " is the active" + ofStripe + ", in view " + result.view() + ".");
      }
    }
    if (json) {
      printJson(from == null ? results.get(0) : Map.of("moved", results));
    } else if (from != null) {
      print("No active is on " + from + ".");
    }
    Await.nextSecond();
    return true;
  }

  private Server chosen(RunningHeap heap) {
    int last = heap.stripes() - 1;
    require(
        stripe == null || (stripe >= 0 && stripe <= last), "--stripe must be from 0 to " + last);
    require(
        last == 0 || stripe != null || to != null,
        "The heap has several stripes. Say which with --stripe, --to or --from");
    int index = stripe == null ? 0 : stripe;
    while (stripe == null
        && index < last
        && heap.answers(index).stream().noneMatch(one -> one.address().equals(to))) {
      index++;
    }
    Server active = heap.active(index);
    List<Address> all =
        stripe == null ? active.status().topology().all() : active.status().servers();
    require(to == null || all.contains(to), "--to must be one of " + all + ", not " + to);
    return active;
  }

  private List<Server> activesOn(RunningHeap heap, String host) {
    List<Server> actives = heap.actives();
    List<String> hosts =
        actives.get(0).status().topology().all().stream().map(Address::host).distinct().toList();
    require(hosts.contains(host), "--from must be one of " + hosts + ", not " + host);
    require(hosts.size() > 1, "Every server is on " + host + ". Use --stripe or --to");
    return actives.stream().filter(active -> active.address().host().equals(host)).toList();
  }

  private Server handOver(RunningHeap heap, Server old) {
    List<Address> all = old.status().servers();
    int successor =
        heap.order(old, link -> link.order(Request.switchOver(to == null ? -1 : all.indexOf(to))));
    Server next =
        Await.value(
                OperatorLink.ORDER_LIMIT,
                () ->
                    heap.survey()
                        .findActive(old.status().stripe())
                        .filter(now -> now.status().view() > old.status().view()))
            .orElseThrow(
                () -> new ClusterException("No server took over. `oneheap status` shows why."));
    if (next.status().self() != successor) {
      throw new ClusterException(
          all.get(successor) + " did not take over, and " + next.address() + " is the active.");
    }
    return next;
  }
}
