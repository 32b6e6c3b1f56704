package io.oneheap.store.past;

import io.oneheap.protocol.Output;
import io.oneheap.store.memory.Cell;
import io.oneheap.store.memory.Cells;
import io.oneheap.store.memory.Slabs;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;

/**
 * Keeps the bytes that recent batches replaced, so that an object can be read as it was at an
 * earlier stamp. Every server applies the same batches, so a mirror has the same past as the
 * active.
 */
public final class Past {
  private final Cells cells;
  private final UndoRing ring;
  private final Output note = new Output();

  /** The stamp of the batch that is being applied, or was last. */
  private long stamp;

  /** Whether the present note is too long for the ring. */
  private boolean overflows;

  private boolean started;

  private long oldestRead = Long.MAX_VALUE;

  public Past(Cells cells, Slabs slabs, long capacityBytes) {
    this.cells = cells;
    this.ring = new UndoRing(slabs, capacityBytes);
    clear();
  }

  /** Returns whether every change since a stamp is known. None is, before the start. */
  public boolean reachesBackTo(long moment) {
    return ring.reachesBackTo(moment);
  }

  /** Starts to take an object back from the present. */
  public Rewind rewind(long id) {
    return new Rewind(cells.find(id), ring.walk(id, 0), true);
  }

  /** Does the same for a caller that needs only the object's stamps. */
  public Rewind rewindStamp(long id) {
    return new Rewind(cells.find(id), ring.walk(id, 0), false);
  }

  /** Notes that an old version is read, for {@link #takeOldestRead}. */
  public void noteReadAt(long moment) {
    oldestRead = Math.min(oldestRead, moment);
  }

  /**
   * Starts to sum up a map's changes since a stamp.
   *
   * @param counts tells which buckets count. After a move, both stripes have some of their past
   */
  public EntryChanges entryChanges(long map, long moment, LongPredicate counts) {
    return new EntryChanges(ring, keyOfMap(map), moment, 0, counts);
  }

  /** Starts to sum up the changes to a map that are applied from now on, whatever their stamps. */
  public EntryChanges comingEntryChanges(long map, LongPredicate counts) {
    return new EntryChanges(ring, keyOfMap(map), 0, ring.end(), counts);
  }

  /** Returns the oldest stamp that was read at since the last call, or the greatest number. */
  public long takeOldestRead() {
    long oldest = oldestRead;
    oldestRead = Long.MAX_VALUE;
    return oldest;
  }

  /** Starts afresh, given a stamp that no change in the store so far is above. */
  public void startAfter(long highest) {
    started = true;
    ring.restart(highest);
  }

  /** A batch may be below the last, but is above every version that it replaces. */
  public void beginBatch(long next) {
    if (!started) {
      startAfter(next - 1);
    }
    stamp = next;
  }

  /** Has the processor fetch what notes of changes to these objects will need. */
  public void warm(LongList ids) {
    ring.warm(ids);
  }

  /** Starts the note of a change to an object. A creation needs none. */
  public void begin(Cell old) {
    note.clear();
    note.writeVar(old.stamp()).writeVar(old.type());
  }

  /** Notes that {@code newBytes} will stand for a range of the old body. Ranges come in order. */
  public void replacing(Cell old, int offset, int oldBytes, int newBytes) {
    overflows |= !ring.hasRoomFor((long) note.size() + oldBytes);
    if (!overflows) {
      note.writeVar(offset).writeVar(newBytes).writeVar(oldBytes);
      old.copy(offset, oldBytes, note);
    }
  }

  public void end(Cell old) {
    if (overflows) {
      ring.forgetThrough(stamp);
    } else {
      ring.add(old.id(), stamp, note);
    }
    overflows = false;
    note.clear();
  }

  /** Notes all of a bucket that is about to go. Its id may come into use again. */
  public void removing(Cell bucket) {
    begin(bucket);
    replacing(bucket, 0, bucket.size(), Rewind.WHOLE_BODY);
    end(bucket);
  }

  /** Notes a change to a bucket, given the map of each entry before and after. */
  public void entriesChanged(long bucket, LongList before, LongList after) {
    if (!before.equals(after)) {
      noteEntries(bucket, before, -1);
      noteEntries(bucket, after, 1);
    }
  }

  /** See {@link UndoRing#wiper}. */
  public BooleanSupplier wiper() {
    return ring.wiper();
  }

  /** Forgets every change so far. */
  public void clear() {
    started = false;
    ring.restart(Long.MAX_VALUE);
  }

  private void noteEntries(long bucket, LongList maps, int gain) {
    for (int i = 0; i < maps.size(); i++) {
      note.clear();
      ring.add(keyOfMap(maps.getLong(i)), stamp, note.writeVar(bucket).writeSigned(gain));
    }
  }

  /** No id is negative, so a map's entries are noted apart from the map's own object. */
  private static long keyOfMap(long map) {
    return ~map;
  }
}
