package io.oneheap.store.memory;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** Lends out slabs, all of one size, so that what one size class frees can serve any other. */
public final class Slabs {
  public static final int BYTES = 256 << 10;

  private final IntFunction<ByteBuffer> allocator;
  private final List<ByteBuffer> spare = new ArrayList<>();

  public Slabs(IntFunction<ByteBuffer> allocator) {
    this.allocator = allocator;
  }

  ByteBuffer take() {
    return spare.isEmpty() ? allocate(BYTES) : spare.remove(spare.size() - 1);
  }

  void giveBack(ByteBuffer slab) {
    spare.add(slab);
  }

  /** Returns a new buffer, which is never given back if it is smaller than a slab. */
  ByteBuffer allocate(int bytes) {
    return allocator.apply(bytes).order(ByteOrder.nativeOrder());
  }
}
