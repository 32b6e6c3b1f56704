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
final class Arena implements IntFunction<ByteBuffer> {
  private static final int BUFFER_BYTES = 32 << 20;

  /** Until then, the two buffers that may lie unused would be a large share of the memory. */
  private static final long LARGE_BYTES = 4L * BUFFER_BYTES;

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

  private static CompletableFuture<ByteBuffer> prepare() {
    return CompletableFuture.supplyAsync(() -> ByteBuffer.allocateDirect(BUFFER_BYTES));
  }
}
