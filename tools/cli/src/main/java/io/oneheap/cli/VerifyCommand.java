package io.oneheap.cli;

import io.oneheap.cluster.ClusterException;
import io.oneheap.replication.backup.Backup;
import io.oneheap.replication.backup.BackupFile;
import io.oneheap.stripe.backup.Restriping;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "verify", description = "Checks every byte of a backup. It needs no server.")
@SuppressWarnings("NullAway.Init") // picocli sets the required parameter
final class VerifyCommand extends Subcommand {
  /** What {@code --json} prints. */
  record Summary(String file, String heap, String begun, int stripes, long bytes) {}

  @Parameters(paramLabel = "FILE", description = "What `oneheap backup` wrote.")
  Path file;

  // Turn it on for scripts, which can parse it. Off, since people read the text. It has no measured
  // gain; journal/operations.md covers the command.
  @Option(names = "--json", description = "Prints one line of JSON.")
  boolean json;

  @Override
  boolean run() {
    describe(this, file, verify(this, file), json);
    return true;
  }

  static Backup verify(Subcommand command, Path file) {
    try (ProgressBar bar = command.progressBar("Verifying")) {
      Backup backup = read(file, bar, (stripe, chunk) -> true);
      Restriping.requireEveryStripe(file);
      return backup;
    } catch (IOException e) {
      throw new ClusterException(String.valueOf(e.getMessage()));
    }
  }

  /** Checks no more than the start of each snapshot. */
  static Backup head(Path file) {
    return read(file, (done, total) -> {}, (stripe, chunk) -> false);
  }

  private static Backup read(Path file, BackupFile.Gauge gauge, BackupFile.Chunks chunks) {
    try {
      return BackupFile.read(file, gauge, chunks);
    } catch (FileSystemException e) {
      throw new ClusterException("Could not read " + file, e);
    } catch (IOException e) {
      throw new ClusterException(String.valueOf(e.getMessage()));
    }
  }

  static void describe(Subcommand command, Path file, Backup backup, boolean json) {
    String heap = "%016x".formatted(backup.heap());
    if (json) {
      String begun = backup.begun().toString();
      command.printJson(
          new Summary(file.toString(), heap, begun, backup.stripes().size(), backup.bytes()));
    } else {
      command.print(
          String.format(
              Locale.ROOT,
              "%s is a sound backup of heap %s as of %s, in %,d bytes.",
              file,
              heap,
              backup.begun(),
              backup.bytes()));
    }
  }
}
