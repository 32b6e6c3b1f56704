package io.oneheap.cli;

import io.oneheap.cluster.ClusterSpec;
import io.oneheap.cluster.Ports;
import io.oneheap.protocol.Units;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options for the servers that a command starts in a local cluster. */
final class LocalServerOptions {
  @Option(
      names = "--capacity",
      paramLabel = "SIZE",
      description = "The most memory for objects in each server that starts now, such as 30g.")
  @Nullable String capacity;

  @Option(
      names = "--http",
      paramLabel = "H",
      description = "Servers that start now serve metrics and the console at H, H+1 and so on.")
  @Nullable Integer http;

  /**
   * Without --capacity, the servers get {@code usualBytes}, or their own default if that is null.
   */
  ClusterSpec spec(Subcommand command, @Nullable Long usualBytes) {
    Integer first = http;
    command.require(
        first == null || (first >= 1 && first <= 65_533), "--http must be from 1 to 65533");
    Long bytes =
        capacity == null ? usualBytes : command.parse("--capacity", capacity, Units::parseBytes);
    return ClusterSpec.defaults()
        .detach()
        .withArguments(
            index -> {
              List<String> arguments = new ArrayList<>();
              if (bytes != null) {
                arguments.add("--capacity=" + bytes + "b");
              }
              if (first != null) {
                arguments.add("--http=" + Ports.HOST + ":" + (first + index));
              }
              return arguments;
            });
  }
}
