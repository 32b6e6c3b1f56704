package io.oneheap.cli;

import io.oneheap.admin.client.Actives;
import io.oneheap.admin.inspect.Nodes;
import io.oneheap.protocol.NodeReport;
import io.oneheap.protocol.Release;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

@Command(
    name = "nodes",
    sortOptions = false,
    description = {
      "Lists the nodes, with their grants, work and caches.",
      "One that does not answer in 2 seconds is listed as silent."
    })
final class NodesCommand extends LookCommand {
  private static final String ROW = "%-16s  %-12s %9s %7s %11s %11s %9s  %-15s %s";

  private record Row(
      String id,
      String name,
      String state,
      @Nullable Release release,
      long grants,
      long awaited,
      NodeReport.@Nullable Counters counters) {}

  @Override
  boolean look(Actives actives) throws IOException {
    List<Row> rows = askNodes(actives, false).all().stream().map(NodesCommand::row).toList();
    if (json) {
      showJson(Map.of("nodes", rows));
    } else if (rows.isEmpty()) {
      show("No node is connected.");
    } else {
      show(
          ROW, "ID", "STATE", "GRANTS", "AWAITED", "BATCHES", "FAULTS", "CACHE", "VERSION", "NAME");
      rows.forEach(this::describe);
    }
    return true;
  }

  private static Row row(Nodes.Node node) {
    NodeReport report = node.report();
    String state = report != null ? "live" : node.connected() ? "silent" : "disconnected";
    NodeReport.Counters counters = report == null ? null : report.counters();
    return new Row(
        node.id(), node.name(), state, node.release(), node.grants(), node.awaited(), counters);
  }

  private void describe(Row row) {
    NodeReport.Counters counters = row.counters();
    show(
        ROW,
        row.id(),
        row.state(),
        row.grants(),
        row.awaited(),
        counters == null ? "-" : counters.batches(),
        counters == null ? "-" : counters.faults(),
        counters == null ? "-" : (counters.cachedBytes() >> 20) + " MiB",
        row.release() == null ? "-" : row.release().version(),
        row.name());
  }
}
