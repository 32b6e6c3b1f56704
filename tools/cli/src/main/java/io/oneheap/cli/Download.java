package io.oneheap.cli;

import io.oneheap.cluster.Await;
import io.oneheap.cluster.ClusterException;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.net.StripeId;
import io.oneheap.replication.backup.Backup;
import io.oneheap.replication.backup.Export.Piece;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Writes a backup of a running heap to a file, from all its stripes at once. */
final class Download {
  private static final Duration STALL_LIMIT = Duration.ofMinutes(1);
  private static final Duration RETRY_PAUSE = Duration.ofSeconds(1);
  private static final long POLL_NANOS = 1_000_000;

  /** One large force at the end would stall a server that shares this disk. */
  private static final long FORCE_EVERY_BYTES = 4 << 20;

  /** Hears the file's size before any of it is written. */
  @FunctionalInterface
  interface Space {
    void reserve(long bytes) throws IOException;
  }

  private final Function<String, ProgressBar> bars;
  private final Space space;
  private final FileChannel out;
  private long unforcedBytes;
  private long progressBytes;
  private long progressAtNanos = System.nanoTime();

  Download(Function<String, ProgressBar> bars, FileChannel out, Space space) {
    this.bars = bars;
    this.space = space;
    this.out = out;
  }

  /** An {@link IOException} is this disk's. A server's failure is a {@link ClusterException}. */
  void from(Supplier<Cut> cuts) throws IOException {
    Instant begun = Instant.now();
    while (true) {
      try (Cut cut = cuts.get()) {
        List<Piece> first = awaitSnapshots(cut, cut.make());
        List<Backup.Part> parts =
            first.stream().map(one -> Objects.requireNonNull(one.part())).toList();
        Backup backup = new Backup(StripeId.heap(cut.source(0).status().heap()), begun, parts);
        space.reserve(backup.bytes());
        copy(cut, backup, first);
        return;
      } catch (Cut.Missed e) {
        if (isStalled()) {
          throw new ClusterException(String.valueOf(e.getMessage()));
        }
        Await.sleep(RETRY_PAUSE);
      }
    }
  }

  private List<Piece> awaitSnapshots(Cut cut, List<Piece> begun) {
    long likelyBytes =
        IntStream.range(0, begun.size())
            .mapToLong(stripe -> cut.source(stripe).status().contents().storeBytes())
            .sum();
    try (ProgressBar bar = bars.apply("Snapshot")) {
      for (List<Piece> pieces = begun; ; ) {
        List<Piece> last = pieces;
        long written =
            last.stream()
                .mapToLong(one -> one.part() == null ? one.writtenBytes() : one.part().bytes())
                .sum();
        if (last.stream().allMatch(one -> one.part() != null)) {
          bar.show(written, written);
          return last;
        }
        bar.show(written, Math.max(likelyBytes, written + 1));
        pace(written);
        pieces = cut.next(stripe -> last.get(stripe).part() == null, last);
      }
    }
  }

  private void copy(Cut cut, Backup backup, List<Piece> first) throws IOException {
    long[] at = new long[first.size()];
    long[] ends = new long[first.size()];
    long end = write(new Input(backup.head()), 0);
    for (int stripe = 0; stripe < at.length; stripe++) {
      at[stripe] = end;
      end += backup.stripes().get(stripe).bytes();
      ends[stripe] = end;
    }
    try (ProgressBar bar = bars.apply("Copying")) {
      for (List<Piece> pieces = first; ; ) {
        for (int stripe = 0; stripe < at.length; stripe++) {
          if (at[stripe] < ends[stripe]) {
            at[stripe] = write(pieces.get(stripe).blocks(), at[stripe]);
          }
        }
        long left = Arrays.stream(ends).sum() - Arrays.stream(at).sum();
        bar.show(end - left, end);
        if (left <= 0) {
          return;
        }
        pace(end - left);
        pieces = cut.next(stripe -> at[stripe] < ends[stripe], pieces);
      }
    }
  }

  /** Waits a little if nothing has moved, and gives up once nothing has for too long. */
  private void pace(long doneBytes) {
    if (doneBytes != progressBytes) {
      progressBytes = doneBytes;
      progressAtNanos = System.nanoTime();
    } else if (isStalled()) {
      throw new ClusterException(
          "A server cannot finish its snapshot. `oneheap status` shows if its disk is full.");
    } else {
      LockSupport.parkNanos(POLL_NANOS);
    }
  }

  private boolean isStalled() {
    return System.nanoTime() - progressAtNanos > STALL_LIMIT.toNanos();
  }

  /** Returns the offset just past what it wrote. */
  private long write(Input bytes, long offset) throws IOException {
    ByteBuffer buffer = ByteBuffer.wrap(bytes.array(), bytes.position(), bytes.remaining());
    long end = offset + bytes.remaining();
    while (buffer.hasRemaining()) {
      unforcedBytes += out.write(buffer, end - buffer.remaining());
    }
    if (unforcedBytes >= FORCE_EVERY_BYTES) {
      out.force(false);
      unforcedBytes = 0;
    }
    return end;
  }
}
