package io.oneheap.store.past;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.store.memory.Region;
import io.oneheap.store.memory.Slabs;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The latest notes, each with a key and a stamp, in a bounded run of bytes that overwrites its
 * oldest slab. A note points to the one before it whose key has the same hash, so adding one makes
 * no Java object and forgetting one takes no work.
 *
 * <p>Stamps may fall, since a part is applied after batches that follow it. So a note also has the
 * highest stamp so far, which tells a search when to stop.
 */
final class UndoRing {
  private static final int CHAINS = 1 << 16;
  private static final int MAX_HEADER_BYTES = 48;
  private static final int MIN_SLABS = 4;

  /** Finding a note takes about as long as moving this many bytes. */
  private static final int STEP_BYTES = 256;

  /** And working through one of its bytes as long as moving this many. */
  private static final int WORK_PER_NOTE_BYTE = 16;

  private final Region region;
  private final Output buffer = new Output();

  /** For each hash, the position of its newest note, or 0. Positions only rise. */
  private final long[] newest = new long[CHAINS];

  /** For each slab, the highest stamp when the last note started there. */
  private final LongArrayList lastStamps = new LongArrayList();

  private final long capacity;
  private long start = 1;
  private long end = 1;
  private long forgottenThrough;
  private long highest;

  /** Keeps the compiler from dropping the loads that {@link #warm} exists for. */
  @SuppressWarnings("unused")
  private long warmed;

  UndoRing(Slabs slabs, long capacityBytes) {
    region = new Region(slabs);
    capacity = Math.max(MIN_SLABS, capacityBytes / Slabs.BYTES) * Slabs.BYTES;
  }

  /** Returns whether every note with a later stamp is still here. */
  boolean reachesBackTo(long stamp) {
    return stamp >= forgottenThrough;
  }

  /** Forgets every note, and says that none is kept up to this stamp. */
  void restart(long stamp) {
    start = end;
    forgottenThrough = stamp;
    highest = stamp;
    lastStamps.replaceAll((long old) -> 0);
  }

  /**
   * Returns what forgets the notes so far when it is first called, and then overwrites them a slab
   * at a time. It returns whether it has ended.
   */
  BooleanSupplier wiper() {
    long keptFrom = end;
    long highestThen = highest;
    long[] next = {0};
    return () -> {
      if (start < keptFrom) {
        start = keptFrom;
        forgottenThrough = Math.max(forgottenThrough, highestThen);
      }
      // From the newest note, once round the ring to the first that is kept.
      long from = Math.max(next[0], end);
      next[0] = Math.min(keptFrom + capacity, from + Slabs.BYTES - from % Slabs.BYTES);
      region.zero(from % capacity, from % capacity + next[0] - from);
      return next[0] == keptFrom + capacity;
    };
  }

  void warm(LongList keys) {
    long sum = 0;
    for (int i = 0; i < keys.size(); i++) {
      sum += newest[chainOf(keys.getLong(i))];
    }
    warmed = sum;
  }

  /** Returns where the next note will be. */
  long end() {
    return end;
  }

  /** Returns whether every note is still here that came once the ring had some {@link #end()}. */
  boolean hasAllFrom(long position) {
    return position >= start;
  }

  boolean hasRoomFor(long noteBytes) {
    return noteBytes + MAX_HEADER_BYTES <= capacity - Slabs.BYTES;
  }

  /** Stands for a note that there is no room for. */
  void forgetThrough(long stamp) {
    restart(Math.max(highest, stamp));
  }

  void add(long key, long stamp, Output note) {
    if (!hasRoomFor(note.size())) {
      forgetThrough(stamp);
      return;
    }
    highest = Math.max(highest, stamp);
    int chain = chainOf(key);
    buffer.clear();
    buffer.writeVar(end - newest[chain]).writeFixed(key).writeVar(highest);
    buffer.writeVar(highest - stamp).writeVar(note.size());
    makeRoom(buffer.size() + note.size());
    newest[chain] = end;
    lastStamps.set(slabAt(end), highest);
    append(buffer);
    append(note);
  }

  private void append(Output bytes) {
    int first = bytesBeforeWrap(end, bytes.size());
    region.write(end % capacity, bytes.array(), 0, first);
    region.write(0, bytes.array(), first, bytes.size() - first);
    end += bytes.size();
  }

  /** Starts at the key's newest note, and ends where the ring had some {@link #end()}. */
  Walk walk(long key, long from) {
    return new Walk(key, from);
  }

  /** Goes through a key's notes, newest first. Notes may be added between its steps. */
  final class Walk {
    private final long key;
    final long from;
    private long at;
    private boolean isDone;

    private Walk(long key, long from) {
      this.key = key;
      this.from = from;
      this.at = newest[chainOf(key)];
    }

    /**
     * Returns whether the last step found that no note is left, and not that it was out of work.
     */
    boolean isDone() {
      return isDone;
    }

    /**
     * Returns the next note that is later than a stamp, or null.
     *
     * @param isInOrder whether the key's stamps only rise. The walk can then go on to a lower stamp
     */
    @Nullable Input next(long stamp, boolean isInOrder, Allowance work) {
      isDone = false;
      while (at >= Math.max(start, from)) {
        if (work.isSpent()) {
          return null;
        }
        work.spend(STEP_BYTES);
        long here = at;
        Input header = read(here, (int) Math.min(MAX_HEADER_BYTES, end - here));
        long previous = here - header.readVar();
        boolean isOwn = header.readFixed() == key;
        long highestThen = header.readVar();
        boolean isLater = highestThen - header.readVar() > stamp;
        if (highestThen <= stamp || (isOwn && isInOrder && !isLater)) {
          break;
        }
        at = previous;
        if (isOwn && isLater) {
          int size = (int) header.readVar();
          work.spend((long) WORK_PER_NOTE_BYTE * size);
          return read(here + header.position(), size);
        }
      }
      isDone = true;
      return null;
    }
  }

  private void makeRoom(int bytes) {
    long wanted = Math.min(capacity, end + bytes);
    if (region.size() < wanted) {
      region.grow((int) (wanted - region.size()));
      lastStamps.size(slabAt(wanted - 1) + 1);
    }
    while (end + bytes - (start - start % Slabs.BYTES) > capacity) {
      forgottenThrough = Math.max(forgottenThrough, lastStamps.getLong(slabAt(start)));
      start += Slabs.BYTES - start % Slabs.BYTES;
    }
  }

  private Input read(long at, int bytes) {
    int first = bytesBeforeWrap(at, bytes);
    buffer.clear();
    region.read(at % capacity, first, buffer);
    region.read(0, bytes - first, buffer);
    return buffer.toInput();
  }

  private int bytesBeforeWrap(long at, int bytes) {
    return (int) Math.min(bytes, capacity - at % capacity);
  }

  private int slabAt(long position) {
    return (int) (position % capacity / Slabs.BYTES);
  }

  private static int chainOf(long key) {
    return (int) HashCommon.mix(key) & (CHAINS - 1);
  }
}
