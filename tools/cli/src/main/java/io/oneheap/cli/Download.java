package io.oneheap.cli;

import io.oneheap.admin.client.OperatorLink;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.operator.Request;
import io.oneheap.replication.backup.Backup;
import io.oneheap.replication.backup.Export.Piece;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** Writes a backup of a running heap to a file. */
final class Download {
  private static final Duration STALL_LIMIT = Duration.ofMinutes(1);
  private static final long POLL_NANOS = 1_000_000;

  /** A snapshot that is too old may be under way at first. Any more have failed. */
  private static final int MAX_RESTARTS = 2;

  /** One large force at the end would stall a server that shares this disk. */
  private static final long FORCE_EVERY_BYTES = 4 << 20;

  private final Subcommand command;
  private final FileChannel out;
  private long unforcedBytes;

  Download(Subcommand command, FileChannel out) {
    this.command = command;
    this.out = out;
  }

  /** A mirror does the work if there is one, so that callers do not wait behind it. */
  void from(RunningStripe stripe) {
    Instant begun = Instant.now();
    RunningStripe.Server active = stripe.active();
    long position = stripe.order(active, link -> link.order(Request.mark()));
    RunningStripe.Server source =
        stripe.servers().stream()
            .filter(server -> server.status().isInStep() && !server.status().isActive())
            .min(Comparator.comparingInt(server -> server.status().warnings().size()))
            .orElse(active);
    long heap = active.status().heap();
    stripe.order(
        source,
        link -> {
          Pieces pieces = new Pieces(link, heap, position);
          Backup.Part part = awaitSnapshot(pieces, source.status().contents().storeBytes());
          write(new Input(new Backup(heap, begun, List.of(part)).head()));
          copy(pieces, part.bytes());
          return part;
        });
  }

  private Backup.Part awaitSnapshot(Pieces pieces, long likelyBytes) throws IOException {
    try (ProgressBar bar = command.progressBar("Snapshot")) {
      for (; ; pieces.advance()) {
        Backup.Part part = pieces.current.part();
        if (part != null) {
          bar.show(part.bytes(), part.bytes());
          return part;
        }
        long written = pieces.current.writtenBytes();
        bar.show(written, Math.max(likelyBytes, written + 1));
      }
    }
  }

  private void copy(Pieces pieces, long totalBytes) throws IOException {
    try (ProgressBar bar = command.progressBar("Copying")) {
      for (long done = 0; ; pieces.advance()) {
        write(pieces.current.blocks());
        done += pieces.current.blocks().remaining();
        bar.show(done, totalBytes);
        if (done >= totalBytes) {
          return;
        }
      }
    }
  }

  /** Unchecked, so that this disk's failure is not blamed on the server. */
  private void write(Input bytes) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes.array(), bytes.position(), bytes.remaining());
    try {
      while (buffer.hasRemaining()) {
        unforcedBytes += out.write(buffer);
      }
      if (unforcedBytes >= FORCE_EVERY_BYTES) {
        out.force(false);
        unforcedBytes = 0;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A server's pieces, less those that bring no news. */
  private static final class Pieces {
    private final OperatorLink link;
    private final long heap;
    private final long position;
    private int restarts;
    Piece current;

    Pieces(OperatorLink link, long heap, long position) throws IOException {
      this.link = link;
      this.heap = heap;
      this.position = position;
      this.current = link.order(Request.export(heap, position).map(Piece::read));
    }

    void advance() throws IOException {
      long before = current.writtenBytes();
      long deadlineNanos = System.nanoTime() + STALL_LIMIT.toNanos();
      while (System.nanoTime() - deadlineNanos < 0) {
        current = link.order(Request.export(heap, position).map(Piece::read));
        if (current.part() == null
            && current.writtenBytes() < before
            && ++restarts > MAX_RESTARTS) {
          break;
        }
        if (current.blocks().hasRemaining() || current.writtenBytes() != before) {
          return;
        }
        LockSupport.parkNanos(POLL_NANOS);
      }
      throw new IOException(
          "it cannot finish a snapshot. `oneheap status` shows if its disk is full");
    }
  }
}
