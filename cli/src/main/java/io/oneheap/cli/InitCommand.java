package io.oneheap.cli;

import io.oneheap.cluster.LocalCluster;
import io.oneheap.cluster.ServerDisks;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "init",
    description = {
      "Creates an empty heap for `oneheap server`.",
      "Run it once, for one server. The other two start with empty directories, and copy it."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the required option
final class InitCommand extends Subcommand {
  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "That server's data directory.")
  Path directory;

  @Override
  boolean run() {
    require(!LocalCluster.existsIn(directory), directory + " holds a cluster of `oneheap up`");
    print("Created the empty heap %016x in %s".formatted(ServerDisks.init(directory), directory));
    print("Start `oneheap server` on it, and the other two servers on empty directories.");
    return true;
  }
}
