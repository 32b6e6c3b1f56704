package io.oneheap.cli;

import com.google.gson.Gson;
import com.google.gson.JsonObject;
import io.oneheap.cli.StripeSurvey.Answer;
import io.oneheap.cluster.ClusterException;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Topology;
import io.oneheap.protocol.operator.Holdings;
import io.oneheap.protocol.operator.Request;
import io.oneheap.protocol.operator.ServerStatus;
import io.oneheap.server.ClusterOptions;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "status",
    sortOptions = false,
    description = "Shows each server's role and contents. Fails if a stripe cannot serve.")
final class StatusCommand extends Subcommand {
  private static final String DOWN = "down";

  @Mixin final ClusterOptions cluster = new ClusterOptions();

  // Turn it on for scripts, which can parse it. Off, since people read the text. It has no measured
  // gain; journal/decisions/monitoring.md covers the command.
  @Option(names = "--json", description = "Prints one line of JSON.")
  boolean json;

  @Override
  boolean run() {
    RunningHeap heap = new RunningHeap(cluster).survey();
    List<Object> stripes = new ArrayList<>();
    List<String> problems = new ArrayList<>();
    for (int stripe = 0; stripe < heap.stripes(); stripe++) {
      Optional<Holdings> holdings = holdings(heap, stripe);
      if (json) {
        stripes.add(toJson(heap.answers(stripe), holdings));
      } else {
        if (heap.stripes() > 1) {
          print("Stripe " + stripe + holdings.map(StatusCommand::summaryOf).orElse(""));
        }
        heap.answers(stripe).forEach(this::describe);
      }
      if (heap.findActive(stripe).isEmpty()) {
        problems.add(heap.noActive(stripe));
      }
    }
    List<String> warnings = zoneRisks(heap);
    if (json) {
      printJson(Map.of("stripes", stripes, "warnings", warnings));
    } else {
      warnings.forEach(warning -> print("warning: " + warning));
    }
    heap.misfit().ifPresent(problems::add);
    problems.forEach(problem -> remark("oneheap: " + problem));
    return problems.isEmpty();
  }

  /** A server warns by the file that it started with. This goes by the command's, and the heap. */
  private List<String> zoneRisks(RunningHeap heap) {
    if (heap.stripes() == 1 && heap.servers(0).isEmpty()) {
      return List.of(); // Nobody has said which of the seeds make a stripe.
    }
    List<List<Address>> stripes =
        IntStream.range(0, heap.stripes())
            .mapToObj(stripe -> heap.answers(stripe).stream().map(Answer::address).toList())
            .toList();
    return cluster.settings().zones().risks(new Topology(stripes));
  }

  private static Optional<Holdings> holdings(RunningHeap heap, int stripe) {
    try {
      return heap.findActive(stripe)
          .map(active -> heap.order(active, link -> link.ask(Request.holdings())));
    } catch (ClusterException e) {
      return Optional.empty(); // It has stopped being the active just now.
    }
  }

  private static String summaryOf(Holdings held) {
    String owns = " has %d of %d partitions".formatted(held.owned().size(), Ids.PARTITIONS);
    return held.delay().isEmpty() ? owns : owns + ", and " + moveOf(held);
  }

  private static String moveOf(Holdings held) {
    Holdings.Move move = held.move();
    return move == null || move.state() != Holdings.State.RUNNING
        ? held.delay()
        : held.delay() + ": " + move.progress();
  }

  private static Map<String, Object> toJson(List<Answer> stripe, Optional<Holdings> holdings) {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("servers", stripe.stream().map(StatusCommand::toJson).toList());
    holdings.ifPresent(held -> fields.put("partitions", held.owned().size()));
    holdings
        .filter(held -> !held.delay().isEmpty())
        .ifPresent(held -> fields.put("move", moveOf(held)));
    return fields;
  }

  private void describe(Answer answer) {
    ServerStatus status = answer.status();
    if (status == null) {
      print(String.format("%-21s %-10s %s", answer.address(), DOWN, answer.error()));
      return;
    }
    ServerStatus.Contents contents = status.contents();
    print(
        String.format(
            Locale.ROOT,
            "%-21s %-10s pid %d, view %d, %,d nodes, %,d objects in %,d of %,d MiB, version %s, level %d",
            answer.address(),
            status.role(),
            status.pid(),
            status.view(),
            contents.nodes(),
            contents.objects(),
            contents.storeBytes() >> 20,
            contents.capacityBytes() >> 20,
            status.release().version(),
            status.level()));
    ServerStatus.Counters counters = status.counters();
    if (counters.garbageCycles() > 0 || counters.freedObjects() > 0) {
      print(
          String.format(
              Locale.ROOT,
              "  garbage: %,d cycles, %,d objects freed",
              counters.garbageCycles(),
              counters.freedObjects()));
    }
    if (!status.log().catchUp().isEmpty()) {
      print("  catching up: " + status.log().catchUp());
    }
    status.warnings().forEach(warning -> print("  warning: " + warning));
  }

  private static JsonObject toJson(Answer answer) {
    JsonObject server = new JsonObject();
    server.addProperty("address", answer.address().toString());
    ServerStatus status = answer.status();
    if (status == null) {
      server.addProperty("role", DOWN);
      server.addProperty("error", answer.error());
      return server;
    }
    server.asMap().putAll(new Gson().toJsonTree(status).getAsJsonObject().asMap());
    server.remove("stripes"); // The enclosing lists say that.
    // Too long for a JSON number.
    server.addProperty("heap", "%016x".formatted(status.stripes().heap()));
    return server;
  }
}
