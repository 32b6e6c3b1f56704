package io.oneheap.cli;

import io.oneheap.cluster.ClusterException;
import io.oneheap.replication.archive.Archive;
import io.oneheap.replication.archive.Moment;
import io.oneheap.replication.backup.Backup;
import io.oneheap.replication.backup.BackupFile;
import io.oneheap.stripe.backup.Restriping;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "verify", description = "Checks every byte of a backup. It needs no server.")
@SuppressWarnings("NullAway.Init") // picocli sets the required parameter
final class VerifyCommand extends Subcommand {
  /** What {@code --json} prints. */
  record Summary(String file, String heap, String begun, int stripes, long bytes) {}

  /** What it prints for an archive. */
  record ArchiveSummary(
      String directory, String heap, int stripes, long bytes, List<Times> times) {}

  /** A stretch of time that can be restored. */
  record Times(String from, String to) {}

  @Parameters(paramLabel = "FILE|DIR", description = "What `oneheap backup` wrote.")
  Path file;

  // Turn it on for scripts, which can parse it. Off, since people read the text. It has no measured
  // gain; journal/decisions/operations.md covers the command.
  @Option(names = "--json", description = "Prints one line of JSON.")
  boolean json;

  @Override
  boolean run() {
    if (!Files.isDirectory(file)) {
      describe(this, file, verify(this, file), json);
    } else if (json) {
      printJson(verifyArchive());
    } else {
      ArchiveSummary archive = verifyArchive();
      print(
          String.format(
              Locale.ROOT,
              "%s is a sound archive of heap %s, in %,d bytes. It can restore any time:",
              file,
              archive.heap(),
              archive.bytes()));
      archive.times().forEach(span -> print("  from " + span.from() + " to " + span.to()));
    }
    return true;
  }

  private ArchiveSummary verifyArchive() {
    try (Archive archive = Archive.open(file);
        ProgressBar bar = progressBar("Verifying")) {
      List<Times> times =
          archive.verify(bar).stream()
              .map(span -> new Times(span.from().toString(), span.to().toString()))
              .toList();
      Moment latest = archive.latest();
      String heap = "%016x".formatted(latest.heap());
      return new ArchiveSummary(
          file.toString(), heap, latest.stripes().size(), archive.bytes(), times);
    } catch (IOException e) {
      throw unreadable(file, e);
    }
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
    } catch (IOException e) {
      throw unreadable(file, e);
    }
  }

  private static ClusterException unreadable(Path file, IOException why) {
    return why instanceof FileSystemException
        ? new ClusterException("Could not read " + file, why)
        : new ClusterException(String.valueOf(why.getMessage()));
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
