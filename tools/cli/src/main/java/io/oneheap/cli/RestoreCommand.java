package io.oneheap.cli;

import io.oneheap.cluster.ClusterException;
import io.oneheap.cluster.ClusterSpec;
import io.oneheap.cluster.LocalCluster;
import io.oneheap.cluster.ServerDisks;
import io.oneheap.replication.archive.Archive;
import io.oneheap.replication.archive.Moment;
import io.oneheap.stripe.backup.LostTokens;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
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
  private static final String EXAMPLE_TIME = "2027-03-01T14:30:00Z";

  @Parameters(paramLabel = "FILE|DIR", description = "What `oneheap backup` wrote.")
  Path file;

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "That server's data directory, new or empty.")
  Path directory;

  @Option(
      names = "--at",
      paramLabel = "TIME",
      description =
          "For what `backup --follow` wrote, a time such as "
              + EXAMPLE_TIME
              + ". Default: the latest.")
  @Nullable String at;

  @Option(
      names = "--stripes",
      paramLabel = "N",
      description = "How many stripes the new heap has. Default: as many as the backup.")
  @Nullable Integer stripes;

  // Saves restoring each server's directory in turn. Off, since a real cluster has them on several
  // machines. Turn it on to try a backup on one machine. It has no measured gain;
  // journal/decisions/operations.md covers backups.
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
    LostTokens lost = tokens.read(this);
    Instant time = at == null ? null : parse("--at", at, RestoreCommand::parseTime);
    if (Files.isDirectory(file)) {
      restoreArchive(time, lost);
    } else {
      require(
          time == null || !Files.exists(file),
          "--at needs the directory that `oneheap backup --follow` wrote");
      restore(file, file.toString(), lost);
    }
    return true;
  }

  private static Instant parseTime(String text) {
    try {
      return OffsetDateTime.parse(text.replace(' ', 'T').replace(',', '.')).toInstant();
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException(
          "\"%s\" is not a time with its zone, such as %s.".formatted(text, EXAMPLE_TIME), e);
    }
  }

  private void restoreArchive(@Nullable Instant time, LostTokens lost) {
    try (Archive archive = Archive.open(file)) {
      require(
          !Files.exists(directory) || !Files.isSameFile(file, directory),
          "--dir must not be the archive");
      Moment moment = time == null ? archive.latest() : archive.at(time);
      try (ReplayedBackup replayed = new ReplayedBackup(directory)) {
        Path backup;
        try (ProgressBar bar = progressBar("Replaying")) {
          backup = replayed.write(archive, moment, bar);
        }
        restore(backup, file + ", as of " + moment.time() + ",", lost);
      }
    } catch (FileSystemException e) {
      throw new ClusterException("Could not restore " + file + " into " + directory, e);
    } catch (IOException e) {
      throw new ClusterException("Nothing was restored: " + e.getMessage());
    }
  }

  private void restore(Path backup, String name, LostTokens lost) {
    int count = stripes == null ? VerifyCommand.head(backup).stripes().size() : stripes;
    try (ProgressBar bar = progressBar("Restoring")) {
      if (local) {
        int first = port == null ? UpCommand.DEFAULT_PORT : port;
        LocalCluster.restore(
            directory,
            ClusterSpec.defaults().withStripes(count).withPort(first),
            backup,
            lost,
            bar);
      } else {
        ServerDisks.restore(directory, count, backup, lost, bar);
      }
    }
    print("Restored " + name + " as a new heap in " + directory);
    print(
        local
            ? "Start it with `oneheap up --dir " + directory + "`."
            : InitCommand.howToStart(count));
  }
}
