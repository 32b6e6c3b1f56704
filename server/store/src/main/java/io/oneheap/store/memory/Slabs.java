package io.oneheap.store.memory;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** Lends out slabs, all of one size, so that what one size class frees can serve any other. */
public final class Slabs {
  public static final int BYTES = 256 << 10;

  /** Slabs share their buffer, since a slice for each would add a cache miss to every access. */
  record Slab(ByteBuffer buffer, int start) {}

  private final IntFunction<ByteBuffer> allocator;
  private final List<Slab> spare = new ArrayList<>();

  /** Asked for one slab's bytes, {@code allocator} may give those of several. */
  public Slabs(IntFunction<ByteBuffer> allocator) {
    this.allocator = allocator;
  }

  Slab take() {
    if (spare.isEmpty()) {
      ByteBuffer buffer = allocate(BYTES).buffer();
      for (int start = buffer.capacity() - BYTES; start >= 0; start -= BYTES) {
        spare.add(new Slab(buffer, start));
      }
    }
    return spare.remove(spare.size() - 1);
  }

  void giveBack(Slab slab) {
    spare.add(slab);
  }

  /** Returns new memory, which is never given back if it is smaller than a slab. */
  Slab allocate(int bytes) {
    return new Slab(allocator.apply(bytes).order(ByteOrder.nativeOrder()), 0);
  }
}
