package io.oneheap.cli;

import io.oneheap.cluster.ClusterSpec;
import io.oneheap.cluster.LocalCluster;
import io.oneheap.cluster.ServerDisks;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "restore",
    sortOptions = false,
    description = {
      "Creates a new heap from a backup, with any number of stripes. It never overwrites data.",
      "Run it once, for one server of each stripe. The others start empty, and copy that one."
    })
@SuppressWarnings("NullAway.Init") // picocli sets what is required
final class RestoreCommand extends Subcommand {
  @Parameters(paramLabel = "FILE", description = "What `oneheap backup` wrote.")
  Path file;

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "That server's data directory, new or empty.")
  Path directory;

  @Option(
      names = "--stripes",
      paramLabel = "N",
      description = "How many stripes the new heap has. Default: as many as the backup.")
  @Nullable Integer stripes;

  // Saves restoring each server's directory in turn. Off, since a real cluster has them on several
  // machines. Turn it on to try a backup on one machine. It has no measured gain;
  // journal/operations.md covers backups.
  @Option(names = "--local", description = "Makes DIR a whole cluster for `oneheap up` instead.")
  boolean local;

  @Option(
      names = "--port",
      paramLabel = "P",
      description =
          "With --local, the first server's port. Default: " + UpCommand.DEFAULT_PORT + ".")
  @Nullable Integer port;

  @Mixin TokenOptions tokens;

  @Override
  boolean run() {
    require(local || port == null, "--port goes with --local");
    requireStripes(stripes);
    int count = stripes == null ? VerifyCommand.head(file).stripes().size() : stripes;
    try (ProgressBar bar = progressBar("Restoring")) {
      if (local) {
        int first = port == null ? UpCommand.DEFAULT_PORT : port;
        LocalCluster.restore(
            directory,
            ClusterSpec.defaults().withStripes(count).withPort(first),
            file,
            tokens.read(this),
            bar);
      } else {
        ServerDisks.restore(directory, count, file, tokens.read(this), bar);
      }
    }
    print("Restored " + file + " as a new heap in " + directory);
    print(
        local
            ? "Start it with `oneheap up --dir " + directory + "`."
            : InitCommand.howToStart(count));
    return true;
  }
}
