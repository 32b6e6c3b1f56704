package io.oneheap.cli;

import io.oneheap.admin.client.OperatorLink;
import io.oneheap.cluster.Await;
import io.oneheap.cluster.ClusterException;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.operator.Request;
import io.oneheap.server.ClusterOptions;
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

  @Mixin final ClusterOptions cluster = new ClusterOptions();

  @Option(names = "--json", description = "Prints one line of JSON.")
  boolean json;

  @Override
  boolean run() {
    RunningStripe stripe = new RunningStripe(cluster);
    RunningStripe.Server old = stripe.active();
    List<Address> all = old.status().servers();
    require(to == null || all.contains(to), "--to must be one of " + all + ", not " + to);
    RunningStripe.Server active = old.address().equals(to) ? old : handOver(stripe, old, all);
    long view = active.status().view();
    if (json) {
      printJson(Map.of("active", active.address().toString(), "view", view));
    } else {
      print(active.address() + " is the active, in view " + view + ".");
    }
    return true;
  }

  private RunningStripe.Server handOver(
      RunningStripe stripe, RunningStripe.Server old, List<Address> all) {
    int successor =
        stripe.order(
            old, link -> link.order(Request.switchOver(to == null ? -1 : all.indexOf(to))));
    RunningStripe.Server next =
        Await.value(
                OperatorLink.ORDER_LIMIT,
                () -> stripe.findActive().filter(now -> now.status().view() > old.status().view()))
            .orElseThrow(
                () -> new ClusterException("No server took over. `oneheap status` shows why."));
    if (next.status().self() != successor) {
      throw new ClusterException(
          all.get(successor) + " did not take over, and " + next.address() + " is the active.");
    }
    return next;
  }
}
