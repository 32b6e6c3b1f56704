package io.oneheap.systemtests.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.oneheap.cluster.Await;
import io.oneheap.cluster.LocalCluster;
import io.oneheap.systemtests.harness.Program;
import io.oneheap.systemtests.harness.Program.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Runs commands against a cluster, as its operator would. */
record Operator(LocalCluster servers) {
  static final Duration PATIENCE = Duration.ofSeconds(60);

  Outcome run(String... command) {
    return start(command).finish();
  }

  Program start(String... command) {
    String[] arguments =
        Stream.concat(Stream.of(command), Stream.of("--servers", servers.addresses()))
            .toArray(String[]::new);
    return Program.oneheap(servers.directory(), arguments);
  }

  JsonObject json(String... command) {
    String[] arguments =
        Stream.concat(Stream.of(command), Stream.of("--json")).toArray(String[]::new);
    return parse(run(arguments).succeeded());
  }

  /** Repeats a command until what it gives is as wanted. */
  Outcome await(Predicate<Outcome> wanted, String... command) {
    Optional<Outcome> seen = Await.value(PATIENCE, () -> Optional.of(run(command)).filter(wanted));
    assertThat(seen).as(() -> run(command).toString()).isPresent();
    return seen.orElseThrow();
  }

  static JsonObject parse(Outcome outcome) {
    return JsonParser.parseString(outcome.out()).getAsJsonObject();
  }

  static List<JsonObject> list(JsonObject parent, String name) {
    return parent.getAsJsonArray(name).asList().stream().map(JsonElement::getAsJsonObject).toList();
  }

  /** Returns the text at a path such as {@code node.name}. */
  static String text(JsonElement from, String path) {
    JsonElement found = from;
    for (String step : path.split("\\.")) {
      found = found.getAsJsonObject().get(step);
    }
    return found.getAsString();
  }
}
