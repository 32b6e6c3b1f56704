package io.oneheap.cli;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import io.oneheap.admin.client.Actives;
import io.oneheap.admin.client.OperatorLink;
import io.oneheap.admin.inspect.Nodes;
import io.oneheap.cli.RunningHeap.Server;
import io.oneheap.cli.StripeSurvey.Answer;
import io.oneheap.cluster.ClusterException;
import io.oneheap.protocol.Release;
import io.oneheap.protocol.operator.Request;
import io.oneheap.protocol.operator.ServerStatus;
import io.oneheap.server.ClusterOptions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "upgrade",
    sortOptions = false,
    description = "Shows which releases the servers and nodes run, and ends a rolling upgrade.")
final class UpgradeCommand extends Subcommand {
  @Mixin final ClusterOptions cluster = new ClusterOptions();

  // Lets the heap use what the new release adds. Off, since older releases are refused from then
  // on. Turn it on once the new release has proved itself. See journal/decisions/levels.md.
  @Option(
      names = "--finish",
      description = "Raises the heap to the new release's level. There is no way back after that.")
  boolean finish;

  // Turn it on for scripts, which can parse it. Off, since people read the text. It has no measured
  // gain; journal/decisions/levels.md covers the command.
  @Option(names = "--json", description = "Prints one line of JSON.")
  boolean json;

  /** A server or a node. A server that is down has no release. */
  private record Runner(String kind, String name, @Nullable Release release) {
    boolean speaks(int level) {
      return release != null && release.speaks(level);
    }

    String state() {
      return release == null ? "down" : release.toString();
    }
  }

  @Override
  boolean run() {
    RunningHeap heap = new RunningHeap(cluster).survey();
    List<Server> actives = heap.actives();
    List<Runner> runners = runners(heap);
    int level = actives.stream().mapToInt(active -> active.status().level()).min().orElseThrow();
    int newest =
        runners.stream()
            .flatMap(runner -> Stream.ofNullable(runner.release()))
            .mapToInt(Release::highestLevel)
            .max()
            .orElseThrow();
    List<Runner> behind = runners.stream().filter(runner -> !runner.speaks(newest)).toList();

    if (finish && level < newest) {
      if (!behind.isEmpty()) {
        throw new ClusterException("Nothing was changed. " + awaited(newest, behind));
      }
      actives.forEach(active -> heap.order(active, link -> link.order(Request.raise(newest))));
      level = newest;
    }

    if (json) {
      printJson(Map.of("level", level, "newestLevel", newest, "processes", runners));
    } else {
      describe(runners);
      if (level == newest) {
        print("The heap is at level " + level + ", and nothing is left to finish.");
      } else if (behind.isEmpty()) {
        print("The heap is at level %s. `--finish` raises it to %s.".formatted(level, newest));
      } else {
        print("The heap is at level " + level + ". " + awaited(newest, behind));
      }
    }
    return true;
  }

  private static List<Runner> runners(RunningHeap heap) {
    List<Runner> runners = new ArrayList<>();
    for (int stripe = 0; stripe < heap.stripes(); stripe++) {
      for (Answer answer : heap.answers(stripe)) {
        ServerStatus status = answer.status();
        Release release = status == null ? null : status.release();
        runners.add(new Runner("server", answer.address().toString(), release));
      }
    }
    try (Actives actives = heap.links(OperatorLink.ORDER_LIMIT)) {
      for (Nodes.Member node : Nodes.members(actives)) {
        runners.add(new Runner("node", node.name(), node.release()));
      }
    } catch (IOException e) {
      throw new ClusterException(String.valueOf(e.getMessage()));
    }
    return runners;
  }

  private void describe(List<Runner> runners) {
    runners.stream()
        .collect(groupingBy(Runner::state, LinkedHashMap::new, toList()))
        .forEach(
            (state, alike) -> {
              long nodes = alike.stream().filter(one -> one.kind().equals("node")).count();
              print("%s: %s servers, %s nodes".formatted(state, alike.size() - nodes, nodes));
            });
  }

  private static String awaited(int level, List<Runner> behind) {
    return behind.stream()
        .map(one -> "\n  %s %s: %s".formatted(one.kind(), one.name(), one.state()))
        .collect(joining("", "Level " + level + " needs these to run the new release:", ""));
  }
}
