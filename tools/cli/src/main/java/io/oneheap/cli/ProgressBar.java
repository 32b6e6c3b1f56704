package io.oneheap.cli;

import io.oneheap.replication.backup.BackupFile;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.Locale;
import picocli.CommandLine.Help.Ansi;

/** Shows one stage of a long job: redrawn in place on a terminal, and as a few lines in a log. */
final class ProgressBar implements BackupFile.Gauge, AutoCloseable {
  private static final int WIDTH = 30;
  private static final boolean TERMINAL = Ansi.AUTO.enabled();
  private static final long EVERY_NANOS = TERMINAL ? 100_000_000 : 5_000_000_000L;

  private final PrintWriter err;
  private final String stage;
  private long drawAtNanos = System.nanoTime();
  private long doneBytes;
  private long totalBytes = -1;

  ProgressBar(PrintWriter err, String stage) {
    this.err = err;
    this.stage = stage;
  }

  static ProgressBar hidden(String stage) {
    return new ProgressBar(new PrintWriter(Writer.nullWriter()), stage);
  }

  @Override
  public void show(long done, long total) {
    doneBytes = done;
    totalBytes = total;
    if (System.nanoTime() - drawAtNanos >= 0 && done < total) {
      drawAtNanos = System.nanoTime() + EVERY_NANOS;
      draw(TERMINAL ? "\r" : "\n");
    }
  }

  /** Leaves the last state on its own line, unless there never was one. */
  @Override
  public void close() {
    if (totalBytes >= 0) {
      draw("\n");
    }
  }

  private void draw(String ending) {
    double share = doneBytes >= totalBytes ? 1 : (double) doneBytes / totalBytes;
    int filled = (int) (share * WIDTH);
    err.printf(
        Locale.ROOT,
        "%-12s [%s%s] %3d%% %,10.1f of %,.1f MiB%s",
        stage,
        "#".repeat(filled),
        ".".repeat(WIDTH - filled),
        (int) (share * 100),
        doneBytes / 0x1p20,
        totalBytes / 0x1p20,
        ending);
    err.flush();
  }
}
