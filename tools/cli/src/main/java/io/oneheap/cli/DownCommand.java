package io.oneheap.cli;

import io.oneheap.cluster.ClusterSpec;
import io.oneheap.cluster.LocalCluster;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "down", description = "Stops a local cluster. Its data stays, for the next `up`.")
@SuppressWarnings("NullAway.Init") // picocli sets the required option
final class DownCommand extends Subcommand {
  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "The directory that `up` was given.")
  Path directory;

  @Override
  boolean run() {
    LocalCluster cluster = LocalCluster.open(directory, ClusterSpec.defaults());
    cluster.stopAll();
    cluster.requireDirectoriesFree();
    print("The servers are stopped. The heap stays in " + cluster.directory());
    return true;
  }
}
