package io.oneheap.store.batch;

import io.oneheap.protocol.Changes;
import io.oneheap.protocol.Input;
import io.oneheap.store.memory.Cell;
import io.oneheap.store.memory.Cells;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayDeque;

/**
 * Finds the batches that would take an object past a size, in bytes. It counts the batches on their
 * way too. Most are judged by the bytes that they write, and only the others are worked out.
 */
public final class SizeBound {
  /** A batch that writes more than this share of the bound to an object may only replace it. */
  private static final int LARGE_SHARE = 16;

  /** A batch on its way. It is measured only when a later batch needs that. */
  private record Unmeasured(Input changes, long stamp) {}

  /** What a batch on its way adds to each object. A small heap has no room to keep its bytes. */
  private record Coming(long stamp, Long2LongMap gains) {}

  private final Cells cells;
  private final Planner planner;
  private final long maxBytes;
  private final ArrayDeque<Unmeasured> unmeasured = new ArrayDeque<>();
  private final ArrayDeque<Coming> measured = new ArrayDeque<>();

  /** What the measured batches add to each object. */
  private final Long2LongMap comingBytes = new Long2LongOpenHashMap();

  public SizeBound(Cells cells, Planner planner, long maxBytes) {
    this.cells = cells;
    this.planner = planner;
    this.maxBytes = maxBytes;
  }

  /** Returns how much any object could gain and stay within the bound. */
  public long spareBytes() {
    return maxBytes - cells.largestCellBytes();
  }

  /** Counts a checked batch that is known to fit. It does not read the store. */
  public void overlook(Input changes, long stamp) {
    unmeasured.add(new Unmeasured(changes, stamp));
  }

  /** Returns whether a checked batch fits, and if so counts it. */
  public boolean admits(Input changes, long stamp) {
    for (Unmeasured earlier; (earlier = unmeasured.poll()) != null; ) {
      count(measure(earlier.changes, earlier.stamp));
    }
    Coming batch = measure(changes, stamp);
    if (batch.gains.keySet().longStream().anyMatch(id -> passes(id, batch.gains.get(id)))) {
      return false;
    }
    count(batch);
    return true;
  }

  /** The batches up to a stamp have their results, so the store counts them. */
  public void appliedThrough(long stamp) {
    while (!unmeasured.isEmpty() && unmeasured.getFirst().stamp <= stamp) {
      unmeasured.removeFirst();
    }
    while (!measured.isEmpty() && measured.getFirst().stamp <= stamp) {
      for (Long2LongMap.Entry gain : measured.removeFirst().gains.long2LongEntrySet()) {
        comingBytes.mergeLong(gain.getLongKey(), -gain.getLongValue(), Long::sum);
        comingBytes.remove(gain.getLongKey(), 0);
      }
    }
  }

  private void count(Coming batch) {
    measured.add(batch);
    for (Long2LongMap.Entry gain : batch.gains.long2LongEntrySet()) {
      comingBytes.mergeLong(gain.getLongKey(), gain.getLongValue(), Long::sum);
    }
  }

  private Coming measure(Input changes, long stamp) {
    Long2LongMap gains = new Long2LongOpenHashMap(1);
    Changes.reread(changes, new WrittenBytes(gains));
    if (gains.keySet().longStream().anyMatch(id -> needsPlan(id, gains.get(id)))) {
      planner.plan(
          changes,
          rewrite -> {
            gains.replace(rewrite.id(), Math.max(0, rewrite.bodyGrowthBytes()));
            return true;
          });
    }
    return new Coming(stamp, gains);
  }

  /** An object that is not in the store has nothing that a batch could replace. */
  private boolean needsPlan(long id, long writtenBytes) {
    return (writtenBytes > maxBytes / LARGE_SHARE && cells.find(id) != null)
        || passes(id, writtenBytes);
  }

  private boolean passes(long id, long gainBytes) {
    Cell cell = cells.find(id);
    return gainBytes > 0
        && (cell == null ? 0 : cell.size()) + comingBytes.get(id) + gainBytes > maxBytes;
  }

  /** Sums the values that a batch sets in each object. {@link Forecast} counts the padding. */
  private static final class WrittenBytes implements Changes.Visitor {
    /** A batch may create a million short objects, which are not worth noting. */
    private static final int SHORT_BYTES = 1 << 10;

    private final Long2LongMap sums;
    private long id;
    private long bytes;

    WrittenBytes(Long2LongMap sums) {
      this.sums = sums;
    }

    @Override
    public void begin(long next) {
      id = next;
      bytes = 0;
    }

    @Override
    public void create(int type, int hash, Input body) {
      bytes += body.remaining() > SHORT_BYTES ? body.remaining() : 0;
    }

    @Override
    public void set(int slot, Input value) {
      bytes += value.remaining();
    }

    @Override
    public void splice(int index, int removed, int inserted) {}

    @Override
    public void end() {
      if (bytes > 0) {
        sums.put(id, bytes);
      }
    }
  }
}
