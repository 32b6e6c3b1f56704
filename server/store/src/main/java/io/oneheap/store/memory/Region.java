package io.oneheap.store.memory;

import static io.oneheap.store.memory.Slabs.BYTES;

import io.oneheap.protocol.Output;
import io.oneheap.store.memory.Slabs.Slab;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A run of bytes over slabs, which grows and shrinks at its end. Numbers must be aligned, so that
 * none spans two slabs. The first slab starts small and doubles, which keeps a small store small.
 */
public final class Region {
  private static final int SMALLEST_BYTES = 256;
  private static final int SLAB_BITS = Integer.numberOfTrailingZeros(BYTES);

  private final Slabs pool;
  private ByteBuffer[] buffers = new ByteBuffer[1];
  private int[] starts = new int[1];
  private int slabCount;
  private long size;

  public Region(Slabs pool) {
    this.pool = pool;
    pool.regions.add(this);
  }

  public long size() {
    return size;
  }

  /** Adds bytes of any content, and returns where they start. */
  public long grow(int bytes) {
    long start = size;
    size += bytes;
    if (slabCount == 0 || buffers[0].capacity() < Math.min(size, BYTES)) {
      growFirstSlab();
    }
    while ((long) slabCount * BYTES < size) {
      if (slabCount == buffers.length) {
        buffers = Arrays.copyOf(buffers, 2 * slabCount);
        starts = Arrays.copyOf(starts, 2 * slabCount);
      }
      setSlab(slabCount, pool.take());
      slabCount++;
    }
    if (pool.wipes > 0) {
      zero(start, size);
    }
    return start;
  }

  /** Overwrites as much of a range as lies in the slabs, and returns how much that is. */
  public long zero(long from, long to) {
    long room = slabCount == 0 ? 0 : (long) slabCount * Math.min(BYTES, buffers[0].capacity());
    long end = Math.min(to, room);
    for (long at = from; at < end; at += leftInSlab(at)) {
      Slabs.zero(buffer(at), index(at), (int) Math.min(end - at, leftInSlab(at)));
    }
    return Math.max(0, end - from);
  }

  private void growFirstSlab() {
    long wanted = Math.max(SMALLEST_BYTES, 2 * Long.highestOneBit(size - 1));
    Slab grown = wanted >= BYTES ? pool.take() : pool.allocate((int) wanted);
    if (slabCount == 0) {
      slabCount = 1;
    } else {
      grown.buffer().put(grown.start(), buffers[0], 0, buffers[0].capacity());
      zero(0, BYTES); // No wipe would find it again.
    }
    setSlab(0, grown);
  }

  private void setSlab(int index, Slab slab) {
    buffers[index] = slab.buffer();
    starts[index] = slab.start();
  }

  public void truncate(long newSize) {
    size = newSize;
    while (slabCount > 1 && (slabCount - 1L) * BYTES >= size) {
      slabCount--;
      pool.giveBack(new Slab(buffers[slabCount], starts[slabCount]));
    }
  }

  public long getLong(long at) {
    return buffer(at).getLong(index(at));
  }

  public void putLong(long at, long value) {
    buffer(at).putLong(index(at), value);
  }

  public void read(long from, int count, Output to) {
    pool.work.moved(count);
    int start = to.reserve(count);
    for (int done = 0; done < count; ) {
      long at = from + done;
      int part = Math.min(count - done, leftInSlab(at));
      buffer(at).get(index(at), to.array(), start + done, part);
      done += part;
    }
  }

  public void write(long to, byte[] bytes, int from, int count) {
    pool.work.moved(count);
    for (int done = 0; done < count; ) {
      long at = to + done;
      int part = Math.min(count - done, leftInSlab(at));
      buffer(at).put(index(at), bytes, from + done, part);
      done += part;
    }
  }

  /** Copies to a range that may overlap the source. Within one piece, the buffer sees to that. */
  void move(long from, int count, long to) {
    if (to < from) {
      copy(from, count, this, to);
      return;
    }
    for (int left = count; left > 0; ) {
      int part = Math.min(left, Math.min(usedInSlab(from + left), usedInSlab(to + left)));
      left -= part;
      copy(from + left, part, this, to + left);
    }
  }

  /** Returns how many of the bytes just before {@code end} lie in one slab. */
  private static int usedInSlab(long end) {
    return BYTES - leftInSlab(end - 1) + 1;
  }

  /** Copies from the first byte on. */
  void copy(long from, int count, Region target, long to) {
    pool.work.moved(count);
    for (int done = 0; done < count; ) {
      long source = from + done;
      long at = to + done;
      int part = Math.min(count - done, Math.min(leftInSlab(source), leftInSlab(at)));
      target.buffer(at).put(target.index(at), buffer(source), index(source), part);
      done += part;
    }
  }

  /** Returns the buffer that a byte lies in. Growing may move it to another. */
  ByteBuffer buffer(long at) {
    return buffers[(int) (at >>> SLAB_BITS)];
  }

  int index(long at) {
    return starts[(int) (at >>> SLAB_BITS)] + ((int) at & (BYTES - 1));
  }

  static int leftInSlab(long at) {
    return BYTES - ((int) at & (BYTES - 1));
  }
}
