package io.oneheap.store;

import io.oneheap.protocol.Limits;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives each object a cell, and finds it by id.
 *
 * <p>Each size class is one {@link Region} of equal cells with no gaps: the last cell moves into
 * the place of one that is removed. So memory never fragments, and a cell only ever moves towards
 * the start of its class, which {@link Snapshot} and {@link Walk} rely on.
 */
final class Cells {
  /** Multiples of 16 up to 256, then eight sizes for each doubling. */
  private static final int[] CELL_BYTES =
      IntStream.iterate(
              32,
              bytes -> bytes < Limits.OBJECT_BYTES * 5 / 4,
              bytes -> bytes + Math.max(16, Integer.highestOneBit(bytes) / 8))
          .toArray();

  static final int SIZE_CLASSES = CELL_BYTES.length;
  private static final int CLASS_BITS = 8;

  /** An entry of the id table at its average load. */
  private static final int TABLE_BYTES = 32;

  /** The id table grows one shard at a time, so that no rehash stalls the stripe. */
  private static final int SHARD_BITS = 8;

  private final Slabs slabs;
  private final @Nullable Region[] regions = new Region[SIZE_CLASSES];
  private final @Nullable Long2LongOpenHashMap[] shards = new Long2LongOpenHashMap[1 << SHARD_BITS];
  private long count;
  private long usedBytes;

  Cells(Slabs slabs) {
    this.slabs = slabs;
  }

  /** Returns what an object with a body of this size adds to {@link #usedBytes}. */
  static int costBytes(int bodyBytes) {
    return CELL_BYTES[sizeClass(bodyBytes)] + TABLE_BYTES;
  }

  private static int sizeClass(int bodyBytes) {
    int found = Arrays.binarySearch(CELL_BYTES, Cell.HEADER_BYTES + bodyBytes);
    return found >= 0 ? found : -found - 1;
  }

  long count() {
    return count;
  }

  long usedBytes() {
    return usedBytes;
  }

  @Nullable Cell find(long id) {
    Long2LongOpenHashMap shard = shards[shardOf(id)];
    long address = shard == null ? -1 : shard.getOrDefault(id, -1L);
    return address < 0
        ? null
        : new Cell(region((int) address & ((1 << CLASS_BITS) - 1)), address >>> CLASS_BITS);
  }

  /** Returns a cell whose body, stamp, type and epoch are yet to be written. */
  Cell add(long id, int bodyBytes) {
    int sizeClass = sizeClass(bodyBytes);
    if (regions[sizeClass] == null) {
      regions[sizeClass] = new Region(slabs);
    }
    Cell cell = new Cell(region(sizeClass), region(sizeClass).grow(CELL_BYTES[sizeClass]));
    cell.setId(id);
    cell.setSize(bodyBytes);
    cell.setGarbage(0, false);
    record(cell, sizeClass);
    count++;
    usedBytes += costBytes(bodyBytes);
    return cell;
  }

  /** Changes a body's size, keeping its first {@code keptBytes}. Returns where it now lies. */
  Cell resize(Cell cell, int bodyBytes, int keptBytes) {
    Cell resized = cell;
    if (cell.size() != bodyBytes && sizeClass(cell.size()) != sizeClass(bodyBytes)) {
      resized = add(cell.id(), bodyBytes);
      cell.copyTo(resized, keptBytes);
      free(cell);
    }
    resized.setSize(bodyBytes);
    return resized;
  }

  void remove(Cell cell) {
    shard(cell.id()).remove(cell.id());
    free(cell);
  }

  private void free(Cell cell) {
    count--;
    usedBytes -= costBytes(cell.size());
    int sizeClass = sizeClass(cell.size());
    Cell last = at(sizeClass, countIn(sizeClass) - 1);
    if (last.start() != cell.start()) {
      last.copyTo(cell, last.size());
      record(cell, sizeClass);
    }
    cell.region().truncate(last.start());
  }

  long countIn(int sizeClass) {
    Region region = regions[sizeClass];
    return region == null ? 0 : region.size() / CELL_BYTES[sizeClass];
  }

  Cell at(int sizeClass, long index) {
    return new Cell(region(sizeClass), index * CELL_BYTES[sizeClass]);
  }

  void clear() {
    Arrays.stream(regions).filter(Objects::nonNull).forEach(region -> region.truncate(0));
    Arrays.fill(shards, null);
    count = 0;
    usedBytes = 0;
  }

  private Region region(int sizeClass) {
    return Objects.requireNonNull(regions[sizeClass]);
  }

  private void record(Cell cell, int sizeClass) {
    shard(cell.id()).put(cell.id(), cell.start() << CLASS_BITS | sizeClass);
  }

  private Long2LongOpenHashMap shard(long id) {
    Long2LongOpenHashMap shard = shards[shardOf(id)];
    if (shard == null) {
      shard = new Long2LongOpenHashMap(1);
      shards[shardOf(id)] = shard;
    }
    return shard;
  }

  private static int shardOf(long id) {
    return (int) (HashCommon.murmurHash3(id) >>> (Long.SIZE - SHARD_BITS));
  }
}
