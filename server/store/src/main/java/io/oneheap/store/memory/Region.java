package io.oneheap.store.memory;

import static io.oneheap.store.memory.Slabs.BYTES;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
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
  private ByteBuffer[] slabs = new ByteBuffer[1];
  private int slabCount;
  private long size;

  public Region(Slabs pool) {
    this.pool = pool;
  }

  public long size() {
    return size;
  }

  /** Adds bytes of any content, and returns where they start. */
  public long grow(int bytes) {
    long start = size;
    size += bytes;
    if (slabCount == 0 || slabs[0].capacity() < Math.min(size, BYTES)) {
      growFirstSlab();
    }
    while ((long) slabCount * BYTES < size) {
      slabs = slabCount < slabs.length ? slabs : Arrays.copyOf(slabs, 2 * slabCount);
      slabs[slabCount] = pool.take();
      slabCount++;
    }
    return start;
  }

  private void growFirstSlab() {
    long wanted = Math.max(SMALLEST_BYTES, 2 * Long.highestOneBit(size - 1));
    ByteBuffer grown = wanted >= BYTES ? pool.take() : pool.allocate((int) wanted);
    if (slabCount == 0) {
      slabCount = 1;
    } else {
      grown.put(0, slabs[0], 0, slabs[0].capacity());
    }
    slabs[0] = grown;
  }

  public void truncate(long newSize) {
    size = newSize;
    while (slabCount > 1 && (slabCount - 1L) * BYTES >= size) {
      pool.giveBack(slabs[--slabCount]);
      slabs[slabCount] = null;
    }
  }

  public long getLong(long at) {
    return slab(at).getLong(offset(at));
  }

  int getInt(long at) {
    return slab(at).getInt(offset(at));
  }

  public void putLong(long at, long value) {
    slab(at).putLong(offset(at), value);
  }

  void putInt(long at, int value) {
    slab(at).putInt(offset(at), value);
  }

  /** Loads one byte in each {@code stride} of a range, as far as its first slab goes. */
  int touch(long from, int count, int stride) {
    ByteBuffer slab = slab(from);
    int last = Math.min(offset(from) + count, BYTES) - 1;
    int sum = slab.get(last);
    for (int at = offset(from) + stride; at < last; at += stride) {
      sum += slab.get(at);
    }
    return sum;
  }

  public void read(long from, int count, Output to) {
    int start = to.reserve(count);
    for (int done = 0; done < count; ) {
      long at = from + done;
      int part = Math.min(count - done, BYTES - offset(at));
      slab(at).get(offset(at), to.array(), start + done, part);
      done += part;
    }
  }

  /** Writes what remains of {@code bytes}, and consumes it. */
  public void write(long to, Input bytes) {
    for (long at = to; bytes.hasRemaining(); ) {
      int part = Math.min(bytes.remaining(), BYTES - offset(at));
      slab(at).put(offset(at), bytes.array(), bytes.skip(part), part);
      at += part;
    }
  }

  /** Copies to a range that does not overlap the source. */
  void copy(long from, int count, Region target, long to) {
    for (int done = 0; done < count; ) {
      int source = offset(from + done);
      int destination = offset(to + done);
      int part = Math.min(count - done, BYTES - Math.max(source, destination));
      target.slab(to + done).put(destination, slab(from + done), source, part);
      done += part;
    }
  }

  private ByteBuffer slab(long at) {
    return slabs[(int) (at >>> SLAB_BITS)];
  }

  private static int offset(long at) {
    return (int) at & (BYTES - 1);
  }
}
