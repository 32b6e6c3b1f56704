package io.oneheap.store.memory;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Limits;
import io.oneheap.store.index.IdTable;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives each object a cell, and finds it by id.
 *
 * <p>Each size class is one {@link Region} of equal cells with no gaps: the last cell moves into
 * the place of one that is removed. So memory never fragments, and a cell only ever moves towards
 * the start of its class, which {@code ObjectSnapshot} and {@link CellWalk} rely on.
 */
public final class Cells {
  /** Multiples of 16 up to 256, then eight sizes for each doubling. */
  private static final int[] CELL_BYTES =
      IntStream.iterate(
              32,
              bytes -> bytes < Limits.OBJECT_BYTES * 5 / 4,
              bytes -> bytes + Math.max(16, Integer.highestOneBit(bytes) / 8))
          .toArray();

  private static final int EVEN_BYTES = 256;
  private static final int EVEN_CLASSES = EVEN_BYTES / 16 - 1;

  public static final int SIZE_CLASSES = CELL_BYTES.length;
  private static final int CLASS_BITS = 8;
  private static final long ABSENT = -1;

  /** An entry of the id table at its average load. */
  private static final int TABLE_BYTES = 32;

  private static final int HEADER_BYTES_BEFORE_FORMAT_5 = 32;
  private static final int LINE_BYTES = 64;

  /** Past this much of a cell, the processor foresees a sequential read by itself. */
  private static final int MAX_WARMED_BYTES = 24 * LINE_BYTES;

  /** What more cells than this brought into the cache could be gone before its use. */
  private static final int MAX_WARMED_CELLS = 256;

  private static final int RECENT_IDS = 128;

  /** Hears an id, and its cell if it has one. */
  public interface Finding {
    void found(long id, @Nullable Cell cell);
  }

  private final Slabs slabs;
  private final @Nullable Region[] regions = new Region[SIZE_CLASSES];
  private final long[] counts = new long[SIZE_CLASSES];
  private final IdTable table = new IdTable(1, ABSENT);
  private final long[] warming = new long[MAX_WARMED_CELLS];
  private final long[] addresses = new long[MAX_WARMED_CELLS];
  private final byte[] warmedBytes = new byte[MAX_WARMED_BYTES];

  /**
   * Pairs of an id that was lately looked up and its address, since a batch looks several times.
   */
  private final long[] recent = new long[2 * RECENT_IDS];

  /** Keeps the compiler from dropping the loads that {@link #warm} exists for. */
  @SuppressWarnings("unused")
  private long warmed;

  private long count;
  private long usedBytes;
  private final long[] bytesByPartition = new long[Ids.PARTITIONS];

  public Cells(Slabs slabs) {
    this.slabs = slabs;
    Arrays.fill(recent, ABSENT);
  }

  /**
   * Returns what an object with a body of this size adds to {@link #usedBytes}. That decides which
   * logged batches a full store refuses, so it is part of the data format.
   */
  public static int costBytes(int bodyBytes) {
    return CELL_BYTES[sizeClass(bodyBytes)] + TABLE_BYTES;
  }

  /** Returns what it added in data formats 1 to 4. Their logs are replayed by these sizes. */
  public static int costBytesBeforeFormat5(int bodyBytes) {
    return CELL_BYTES[classThatHolds(HEADER_BYTES_BEFORE_FORMAT_5 + bodyBytes)] + TABLE_BYTES;
  }

  private static int sizeClass(int bodyBytes) {
    return classThatHolds(Cell.HEADER_BYTES + bodyBytes);
  }

  /** Works out the first of {@link #CELL_BYTES} that is large enough, since a search is slow. */
  private static int classThatHolds(int bytes) {
    if (bytes <= EVEN_BYTES) {
      return Math.max(0, (bytes - 1) / 16 - 1);
    }
    int doublings =
        Integer.numberOfLeadingZeros(EVEN_BYTES) - Integer.numberOfLeadingZeros(bytes - 1);
    int eighths = ((bytes - 1) / (EVEN_BYTES / 8)) >> doublings;
    return EVEN_CLASSES + 8 * doublings + eighths - 8;
  }

  public long count() {
    return count;
  }

  public long usedBytes() {
    return usedBytes;
  }

  /** Returns a size that no object's body passes. */
  public int largestCellBytes() {
    int sizeClass = SIZE_CLASSES - 1;
    while (sizeClass > 0 && counts[sizeClass] == 0) {
      sizeClass--;
    }
    return CELL_BYTES[sizeClass];
  }

  /** Returns one partition's share of {@link #usedBytes()}. */
  public long usedBytes(int partition) {
    return bytesByPartition[partition];
  }

  public @Nullable Cell find(long id) {
    return cellAt(addressOf(id));
  }

  private @Nullable Cell cellAt(long address) {
    return address == ABSENT ? null : new Cell(region(classAt(address)), address >>> CLASS_BITS);
  }

  private long addressOf(long id) {
    int at = placeInRecent(id);
    return recent[at] == id ? recent[at + 1] : remember(id, table.get(id));
  }

  private long remember(long id, long address) {
    int at = placeInRecent(id);
    recent[at] = id;
    recent[at + 1] = address;
    return address;
  }

  private static int placeInRecent(long id) {
    return 2 * ((int) HashCommon.mix(id) & (RECENT_IDS - 1));
  }

  /**
   * Brings objects into the processor's cache. Finding one takes two misses, the second of which
   * waits for the first. Taking each step for all the objects in turn lets their misses overlap.
   */
  public void warm(LongList ids) {
    warm(ids, MAX_WARMED_BYTES);
  }

  /** See {@link IdTable#warm}. */
  public long warmAddress(long id) {
    return table.warm(id);
  }

  /** See {@link IdTable#warmAll}. */
  public void warmAddresses(long[] ids) {
    warmed = table.warmAll(ids, ids.length);
  }

  /** Passes on each id in turn, with its object's header in the processor's cache. */
  public void withHeadersWarm(long[] ids, LongConsumer action) {
    for (int from = 0; from < ids.length; from += MAX_WARMED_CELLS) {
      LongList some =
          LongArrayList.wrap(ids).subList(from, Math.min(ids.length, from + MAX_WARMED_CELLS));
      warmHeaders(some);
      some.forEach(action);
    }
  }

  /**
   * Finds the first {@code count} ids, with their marks in the processor's cache. It looks each up
   * only once, so {@code action} must not add, resize or remove a cell, or call this again.
   */
  public void findMarks(long[] ids, int count, Finding action) {
    for (int from = 0; from < count; from += MAX_WARMED_CELLS) {
      int some = Math.min(count - from, MAX_WARMED_CELLS);
      System.arraycopy(ids, from, addresses, 0, some);
      long sum = table.warmAll(addresses, some);
      for (int i = 0; i < some; i++) {
        addresses[i] = table.get(ids[from + i]);
      }
      for (int i = 0; i < some; i++) {
        if (addresses[i] != ABSENT) {
          Region region = region(classAt(addresses[i]));
          long start = addresses[i] >>> CLASS_BITS;
          sum += region.buffer(start).get(region.index(start) + Cell.GARBAGE);
        }
      }
      warmed = sum;
      for (int i = 0; i < some; i++) {
        action.found(ids[from + i], cellAt(addresses[i]));
      }
    }
  }

  /** Like {@link #warm}, for a caller that may need no more than the stamps. */
  public void warmHeaders(LongList ids) {
    warm(ids, 0);
  }

  private void warm(LongList ids, int maxBytes) {
    int wanted = Math.min(ids.size(), MAX_WARMED_CELLS);
    ids.getElements(0, warming, 0, wanted);
    long sum = table.warmAll(warming, wanted);
    ByteBuffer[] buffers = new ByteBuffer[wanted];
    int found = 0;
    for (int i = 0; i < wanted; i++) {
      long address = addressOf(ids.getLong(i));
      if (address != ABSENT) {
        Region region = region(classAt(address));
        long start = address >>> CLASS_BITS;
        long bytes = Math.min(CELL_BYTES[classAt(address)], Region.leftInSlab(start));
        buffers[found] = region.buffer(start);
        warming[found++] = Math.min(bytes, maxBytes) << Integer.SIZE | region.index(start);
      }
    }
    for (int i = 0; i < found; i++) {
      sum += buffers[i].get((int) warming[i]);
    }
    // A copy keeps more cache lines on their way than a load from each does.
    for (int i = 0; maxBytes > 0 && i < found; i++) {
      buffers[i].get((int) warming[i], warmedBytes, 0, (int) (warming[i] >>> Integer.SIZE));
    }
    warmed = sum;
  }

  private static int classAt(long address) {
    return (int) address & ((1 << CLASS_BITS) - 1);
  }

  /** Returns a cell whose body, stamp, type, epoch, hash and locks are yet to be written. */
  public Cell add(long id, int bodyBytes) {
    int sizeClass = sizeClass(bodyBytes);
    if (regions[sizeClass] == null) {
      regions[sizeClass] = new Region(slabs);
    }
    Region region = region(sizeClass);
    long start = startOf(sizeClass, counts[sizeClass]++);
    region.grow((int) (start + CELL_BYTES[sizeClass] - region.size()));
    Cell cell = new Cell(region, start);
    cell.setId(id);
    cell.setSize(bodyBytes);
    cell.setGarbage(0, false);
    record(cell, sizeClass);
    count++;
    int cost = costBytes(bodyBytes);
    usedBytes += cost;
    bytesByPartition[Ids.partition(id)] += cost;
    return cell;
  }

  /** Changes a body's size, keeping its first {@code keptBytes}. Returns where it now lies. */
  public Cell resize(Cell cell, int bodyBytes, int keptBytes) {
    Cell resized = cell;
    if (cell.size() != bodyBytes && sizeClass(cell.size()) != sizeClass(bodyBytes)) {
      resized = add(cell.id(), bodyBytes);
      cell.copyTo(resized, keptBytes);
      free(cell);
    }
    resized.setSize(bodyBytes);
    return resized;
  }

  public void remove(Cell cell) {
    table.remove(cell.id());
    remember(cell.id(), ABSENT);
    free(cell);
  }

  private void free(Cell cell) {
    count--;
    int cost = costBytes(cell.size());
    usedBytes -= cost;
    bytesByPartition[Ids.partition(cell.id())] -= cost;
    int sizeClass = sizeClass(cell.size());
    Cell last = at(sizeClass, --counts[sizeClass]);
    if (last.start() != cell.start()) {
      last.copyTo(cell, last.size());
      record(cell, sizeClass);
    }
    region(sizeClass).truncate(last.start());
  }

  /** Overwrites what lies between a body and the next cell, and returns how much that is. */
  long zeroSlack(int sizeClass, long index) {
    Cell cell = at(sizeClass, index);
    long bodyEnd = cell.start() + Cell.HEADER_BYTES + cell.size();
    return region(sizeClass).zero(bodyEnd, startOf(sizeClass, index + 1));
  }

  public long countIn(int sizeClass) {
    return counts[sizeClass];
  }

  public Cell at(int sizeClass, long index) {
    return new Cell(region(sizeClass), startOf(sizeClass, index));
  }

  /** Where a header could span two slabs, the end of each slab is left empty. */
  private static long startOf(int sizeClass, long index) {
    int bytes = CELL_BYTES[sizeClass];
    if (bytes % LINE_BYTES == 0) {
      return index * bytes;
    }
    int perSlab = Slabs.BYTES / bytes;
    return index / perSlab * Slabs.BYTES + index % perSlab * bytes;
  }

  public void clear() {
    Arrays.stream(regions).filter(Objects::nonNull).forEach(region -> region.truncate(0));
    Arrays.fill(counts, 0);
    table.clear();
    Arrays.fill(recent, ABSENT);
    count = 0;
    usedBytes = 0;
    Arrays.fill(bytesByPartition, 0);
  }

  private Region region(int sizeClass) {
    return Objects.requireNonNull(regions[sizeClass]);
  }

  private void record(Cell cell, int sizeClass) {
    table.put(cell.id(), remember(cell.id(), cell.start() << CLASS_BITS | sizeClass));
  }
}
