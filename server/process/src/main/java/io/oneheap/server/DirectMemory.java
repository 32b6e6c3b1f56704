package io.oneheap.server;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.oneheap.store.ObjectStore;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.IntFunction;

/**
 * Gives a store its direct memory. Once the store is large, it gets many slabs at once, which can
 * lie on huge pages, which makes a cache miss far cheaper. Other threads prepare the next buffers,
 * since first touching their pages takes milliseconds.
 *
 * <p>A snapshot may have to keep an old version of every object, which is more than the JVM allows.
 * So past a limit the buffers are mapped from a file, which has no name and goes with the process.
 */
public final class DirectMemory implements IntFunction<ByteBuffer>, Closeable {
  private static final int HUGE_PAGE_BYTES = 2 << 20;
  private static final int MAX_BUFFER_PAGES = 16;
  private static final long LARGE_BYTES = 128 << 20;

  /** A few buffers may lie unused, so each is at most this share of what the store has. */
  private static final int BUFFER_SHARE = 16;

  /** One thread touches pages more slowly than a snapshot is loaded, so a large store uses more. */
  private static final long BYTES_PER_BUFFER_AHEAD = 512 << 20;

  private static final int MOST_AHEAD = 4;

  private final FileChannel overflow;
  private final long limitBytes;
  private long givenBytes;

  private final Queue<CompletableFuture<ByteBuffer>> ahead = new ArrayDeque<>();

  /**
   * It takes about {@code limitBytes} of direct memory at most, and the rest from the directory.
   */
  public DirectMemory(long limitBytes, Path directory) throws IOException {
    this.limitBytes = limitBytes;
    this.overflow =
        FileChannel.open(
            Files.createTempFile(directory, "overflow", null), READ, WRITE, DELETE_ON_CLOSE);
  }

  @Override
  public ByteBuffer apply(int bytes) {
    if (bytes != ObjectStore.SLAB_BYTES || givenBytes + bytes < Math.min(LARGE_BYTES, limitBytes)) {
      givenBytes += bytes;
      return ByteBuffer.allocateDirect(bytes);
    }
    ahead.removeIf(CompletableFuture::isCompletedExceptionally);
    prepareAhead();
    ByteBuffer slabs = await(ahead.remove());
    givenBytes += slabs.capacity();
    prepareAhead();
    return slabs;
  }

  /** Near the limit it prepares one at a time, since only one thread may grow the file. */
  private void prepareAhead() {
    long pages = Math.min(givenBytes / BUFFER_SHARE / HUGE_PAGE_BYTES, MAX_BUFFER_PAGES);
    int bytes = (int) Math.max(1, pages) * HUGE_PAGE_BYTES;
    long wanted = Math.min(1 + givenBytes / BYTES_PER_BUFFER_AHEAD, MOST_AHEAD);
    while (ahead.size() < wanted && givenBytes + (ahead.size() + 1L) * bytes <= limitBytes) {
      ahead.add(CompletableFuture.supplyAsync(() -> ByteBuffer.allocateDirect(bytes)));
    }
    if (ahead.isEmpty()) {
      ahead.add(CompletableFuture.supplyAsync(() -> map(bytes)));
    }
  }

  private static ByteBuffer await(CompletableFuture<ByteBuffer> buffer) {
    try {
      return buffer.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof UncheckedIOException noRoom ? noRoom : e;
    }
  }

  /** Writes the file first, since a full disk would otherwise show only as a page is touched. */
  private ByteBuffer map(int bytes) {
    try {
      long start = overflow.size();
      try {
        while (overflow.size() < start + bytes) {
          int left = (int) (start + bytes - overflow.size());
          overflow.write(
              ByteBuffer.allocate(Math.min(left, ObjectStore.SLAB_BYTES)), overflow.size());
        }
      } catch (IOException e) {
        overflow.truncate(start); // The log needs what is left of the disk.
        throw e;
      }
      return overflow.map(FileChannel.MapMode.READ_WRITE, start, bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(
          "The store has used its direct memory, and the disk takes no more. Free some space, or"
              + " restart with a larger --capacity.",
          e);
    }
  }

  @Override
  public void close() throws IOException {
    overflow.close();
  }
}
