package io.oneheap.store.memory;

import java.io.UncheckedIOException;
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

  private static final byte[] ZEROS = new byte[BYTES];

  public final StoreWork work = new StoreWork();

  /** Every region that borrows from here. Each lasts as long as its store. */
  final List<Region> regions = new ArrayList<>();

  /** How many {@link SlabWipe}s are under way. */
  int wipes;

  private final IntFunction<ByteBuffer> allocator;
  private final List<Slab> spare = new ArrayList<>();
  private Runnable makeRoom = () -> {};

  /**
   * Asked for one slab's bytes, {@code allocator} may give those of several. It throws {@link
   * UncheckedIOException} if it has no room.
   */
  public Slabs(IntFunction<ByteBuffer> allocator) {
    this.allocator = allocator;
  }

  /** Names what gives back slabs that it can do without, once the allocator has no room. */
  public void whenShort(Runnable action) {
    makeRoom = action;
  }

  Slab take() {
    if (spare.isEmpty()) {
      refill();
    }
    if (wipes > 0) {
      zeroSpareBelow(spare.size());
    }
    return spare.remove(spare.size() - 1);
  }

  /** Overwrites the last spare slab before this index, and returns its index, or 0 if none. */
  int zeroSpareBelow(int end) {
    int index = Math.min(end, spare.size()) - 1;
    if (index >= 0) {
      zero(spare.get(index).buffer(), spare.get(index).start(), BYTES);
    }
    return Math.max(0, index);
  }

  static void zero(ByteBuffer buffer, int from, int count) {
    buffer.put(from, ZEROS, 0, count);
  }

  private void refill() {
    try {
      ByteBuffer buffer = allocate(BYTES).buffer();
      for (int start = buffer.capacity() - BYTES; start >= 0; start -= BYTES) {
        spare.add(new Slab(buffer, start));
      }
    } catch (UncheckedIOException e) {
      makeRoom.run();
      if (spare.isEmpty()) {
        throw e;
      }
    }
  }

  void giveBack(Slab slab) {
    spare.add(slab);
  }

  /** Returns new memory, which is never given back if it is smaller than a slab. */
  Slab allocate(int bytes) {
    return new Slab(allocator.apply(bytes).order(ByteOrder.nativeOrder()), 0);
  }
}
