package io.oneheap.cli;

import com.google.gson.Gson;
import com.google.gson.JsonObject;
import io.oneheap.cli.StripeSurvey.Answer;
import io.oneheap.protocol.operator.ServerStatus;
import io.oneheap.server.ClusterOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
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
  // gain; journal/monitoring.md covers the command.
  @Option(names = "--json", description = "Prints one line of JSON.")
  boolean json;

  @Override
  boolean run() {
    RunningHeap heap = new RunningHeap(cluster).survey();
    List<Object> stripes = new ArrayList<>();
    List<String> problems = new ArrayList<>();
    for (int stripe = 0; stripe < heap.stripes(); stripe++) {
      if (json) {
        stripes.add(toJson(heap.answers(stripe)));
      } else {
        if (heap.stripes() > 1) {
          print("Stripe " + stripe);
        }
        heap.answers(stripe).forEach(this::describe);
      }
      if (heap.findActive(stripe).isEmpty()) {
        problems.add(heap.noActive(stripe));
      }
    }
    if (json) {
      printJson(Map.of("stripes", stripes));
    }
    heap.misfit().ifPresent(problems::add);
    problems.forEach(problem -> remark("oneheap: " + problem));
    return problems.isEmpty();
  }

  private static Map<String, List<JsonObject>> toJson(List<Answer> stripe) {
    return Map.of("servers", stripe.stream().map(StatusCommand::toJson).toList());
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
