package io.oneheap.server;

import io.oneheap.store.ObjectStore;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Gives a store its direct memory. Once the store is large, slabs are cut from buffers that can lie
 * on huge pages, which makes a cache miss far cheaper. Another thread prepares the next buffer,
 * since first touching its pages takes milliseconds.
 */
final class DirectMemory implements IntFunction<ByteBuffer> {
  private static final int HUGE_PAGE_BYTES = 2 << 20;
  private static final int MAX_BUFFER_PAGES = 16;
  private static final long LARGE_BYTES = 128 << 20;

  /** Two buffers may lie unused, so each is at most this share of what the store has. */
  private static final int BUFFER_SHARE = 16;

  private long givenBytes;
  private ByteBuffer current = ByteBuffer.allocate(0);
  private @Nullable CompletableFuture<ByteBuffer> next;

  @Override
  public ByteBuffer apply(int bytes) {
    givenBytes += bytes;
    if (bytes != ObjectStore.SLAB_BYTES || givenBytes < LARGE_BYTES) {
      return ByteBuffer.allocateDirect(bytes);
    }
    if (!current.hasRemaining()) {
      current = (next == null ? prepare() : next).join();
      next = prepare();
    }
    ByteBuffer slab = current.slice(current.position(), bytes);
    current.position(current.position() + bytes);
    return slab;
  }

  private CompletableFuture<ByteBuffer> prepare() {
    int pages = (int) Math.min(givenBytes / BUFFER_SHARE / HUGE_PAGE_BYTES, MAX_BUFFER_PAGES);
    return CompletableFuture.supplyAsync(() -> ByteBuffer.allocateDirect(pages * HUGE_PAGE_BYTES));
  }
}
