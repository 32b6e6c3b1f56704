package io.oneheap.cli;

import io.oneheap.admin.console.HttpEndpoint;
import io.oneheap.cluster.ClusterException;
import io.oneheap.protocol.Units;
import io.oneheap.protocol.net.Address;
import io.oneheap.replication.archive.ArchiveException;
import io.oneheap.replication.archive.ArchiveWriter;
import io.oneheap.replication.backup.Backup;
import io.oneheap.server.ClusterOptions;
import io.oneheap.transport.Security;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.Timer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "backup",
    sortOptions = false,
    description = {
      "Copies the running heap to a new file, and verifies it.",
      "The file holds everything that was acknowledged before the command began.",
      "With --follow, it keeps copying what is saved to a directory, until it is stopped."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the required parameter
final class BackupCommand extends Subcommand {
  private static final long LEAST_MAX_BYTES = 1 << 20;
  private static final int HTTP_CALLERS = 16;

  @Parameters(
      paramLabel = "FILE|DIR",
      description =
          "A file that does not exist. With --follow, a new directory, or one to go on with.")
  Path file;

  // A lost site then loses under a second, not all since the last backup. Off, since it never ends.
  // Turn it on in a service at a second site. See journal/decisions/backup-that-follows.md.
  @Option(
      names = "--follow",
      description = "Keeps copying, so that any recent time can be restored.")
  boolean follow;

  @Option(
      names = "--max-size",
      paramLabel = "SIZE",
      description =
          "With --follow, the disk that DIR may take, such as 200g. DIR remembers it. Default: eight times a backup, and at least 1g.")
  @Nullable String maxSize;

  @Option(
      names = "--http",
      paramLabel = "HOST:PORT",
      description = "With --follow, serves the lag at /metrics.")
  @Nullable Address http;

  @Mixin final ClusterOptions cluster = new ClusterOptions();

  // Turn it on for scripts, which can parse it. Off, since people read the text. It has no measured
  // gain; journal/decisions/operations.md covers the command.
  @Option(
      names = "--json",
      description = "Prints one line of JSON. With --follow, prints one each second.")
  boolean json;

  @Override
  boolean run() {
    require(follow || (maxSize == null && http == null), "--max-size and --http go with --follow");
    RunningHeap heap = new RunningHeap(cluster);
    if (follow) {
      follow(heap);
    } else {
      copyOnce(heap);
    }
    return true;
  }

  private void follow(RunningHeap heap) {
    long maxBytes = maxSize == null ? 0 : parse("--max-size", maxSize, Units::parseBytes);
    require(maxSize == null || maxBytes >= LEAST_MAX_BYTES, "--max-size must be at least 1m");
    Timer printer = new Timer();
    try (ArchiveWriter archive = ArchiveWriter.open(file, maxBytes)) {
      FollowerReport report = new FollowerReport(this, archive, json ? this::remark : this::print);
      if (json) {
        report.printEachSecond(printer);
      }
      try (HttpEndpoint unused = http == null ? null : serveMetrics(http, report)) {
        new Follower(archive, heap, report).run();
      }
    } catch (ArchiveException e) {
      throw new ClusterException(String.valueOf(e.getMessage()));
    } catch (IOException e) {
      throw new ClusterException("Could not write to " + file + ", which keeps what it had", e);
    } finally {
      printer.cancel();
    }
  }

  /** An operator's certificate names no host, so it cannot serve TLS. */
  private HttpEndpoint serveMetrics(Address address, FollowerReport report) {
    try {
      return new HttpEndpoint(
          address, HTTP_CALLERS, Security.plain(cluster.settings()), report::vitals);
    } catch (IOException e) {
      throw new ClusterException(String.valueOf(e.getMessage()));
    }
  }

  private void copyOnce(RunningHeap heap) {
    if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
      throw new ClusterException(file + " exists, and a backup never overwrites. Name a new file.");
    }
    try {
      // The file takes its name only once it is complete, on disk and verified.
      Path folder = Objects.requireNonNull(file.toAbsolutePath().getParent());
      Path draft = Files.createTempFile(folder, file.getFileName() + ".", ".draft");
      draft.toFile().deleteOnExit();
      try (FileChannel out = FileChannel.open(draft, StandardOpenOption.WRITE)) {
        new Download(this::progressBar, out, bytes -> {})
            .from(() -> new Cut(heap, heap.survey().actives()));
        out.force(true);
      }
      Backup backup = VerifyCommand.verify(this, draft);
      Files.move(draft, file);
      try (FileChannel names = FileChannel.open(folder)) {
        names.force(true);
      }
      VerifyCommand.describe(this, file, backup, json);
    } catch (IOException e) {
      throw new ClusterException("Could not write " + file, e);
    }
  }
}
