package io.oneheap.cli;

import io.oneheap.cluster.ClusterException;
import io.oneheap.replication.backup.Backup;
import io.oneheap.server.ClusterOptions;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "backup",
    sortOptions = false,
    description = {
      "Copies the running heap to a new file, and verifies it.",
      "The file holds everything that was acknowledged before the command began."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the required parameter
final class BackupCommand extends Subcommand {
  @Parameters(paramLabel = "FILE", description = "Where to write. It must not exist.")
  Path file;

  @Mixin final ClusterOptions cluster = new ClusterOptions();

  // Turn it on for scripts, which can parse it. Off, since people read the text. It has no measured
  // gain; journal/operations.md covers the command.
  @Option(names = "--json", description = "Prints one line of JSON.")
  boolean json;

  @Override
  boolean run() {
    RunningHeap heap = new RunningHeap(cluster);
    if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
      throw new ClusterException(file + " exists, and a backup never overwrites. Name a new file.");
    }
    try {
      // The file takes its name only once it is complete, on disk and verified.
      Path folder = Objects.requireNonNull(file.toAbsolutePath().getParent());
      Path draft = Files.createTempFile(folder, file.getFileName() + ".", ".draft");
      draft.toFile().deleteOnExit();
      try (FileChannel out = FileChannel.open(draft, StandardOpenOption.WRITE)) {
        new Download(this, out).from(heap);
        out.force(true);
      }
      Backup backup = VerifyCommand.verify(this, draft);
      Files.move(draft, file);
      try (FileChannel names = FileChannel.open(folder)) {
        names.force(true);
      }
      VerifyCommand.describe(this, file, backup, json);
      return true;
    } catch (IOException e) {
      throw new ClusterException("Could not write " + file, e);
    }
  }
}
