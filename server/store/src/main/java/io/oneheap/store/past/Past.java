package io.oneheap.store.past;

import io.oneheap.protocol.Body;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.store.memory.Cell;
import io.oneheap.store.memory.Cells;
import io.oneheap.store.memory.Slabs;
import io.oneheap.store.memory.StoredVersion;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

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

  /**
   * Returns an object as it was at a stamp that this reaches. It has stamp 0 if it was not there.
   */
  public StoredVersion read(long id, long moment) {
    oldestRead = Math.min(oldestRead, moment);
    Rewind rewind = new Rewind(cells.find(id));
    ring.forEachSince(id, moment, rewind::undo);
    return rewind.stamp == 0 || rewind.stamp > moment
        ? StoredVersion.absent()
        : new StoredVersion(
            rewind.stamp, rewind.type, rewind.hash, new Input(rewind.body, 0, rewind.size));
  }

  /**
   * Starts to sum up a map's changes since a stamp.
   *
   * @param counts tells which buckets count. After a move, both stripes have some of their past
   */
  public EntryChanges entryChanges(long map, long moment, LongPredicate counts) {
    return new EntryChanges(ring, keyOfMap(map), moment, counts);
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
    replacing(bucket, 0, bucket.size(), Integer.MAX_VALUE);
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

  /** A copy of an object, taken back one change at a time. */
  private static final class Rewind {
    private final Output moved = new Output(0);
    byte[] body;
    int size;
    long stamp;
    int type;
    int hash;

    Rewind(@Nullable Cell now) {
      Output copy = new Output();
      if (now == null) {
        Body.writeHeader(copy, Body.VALUES, 0);
      } else {
        now.copy(0, now.size(), copy);
        stamp = now.stamp();
        type = now.type();
        hash = now.hash();
      }
      body = copy.array();
      size = copy.size();
    }

    void undo(Input change) {
      stamp = change.readVar();
      type = (int) change.readVar();
      Input rest = null; // What has yet to follow, once a range has changed its size.
      while (change.hasRemaining()) {
        int offset = (int) change.readVar();
        int newBytes = (int) change.readVar();
        Input old = change.readSized();
        if (rest == null && old.remaining() == newBytes) {
          System.arraycopy(old.array(), old.position(), body, offset, newBytes);
          continue;
        } else if (rest == null) {
          moved.restartIn(moved.array());
          rest = moved.writeBytes(body, offset, size - offset).toInput();
          size = offset;
        }
        append(rest, offset - size);
        rest.skip(Math.min(newBytes, rest.remaining()));
        append(old, old.remaining());
      }
      if (rest != null) {
        append(rest, rest.remaining());
      }
    }

    private void append(Input from, int bytes) {
      if (size + bytes > body.length) {
        body = Arrays.copyOf(body, size + bytes + size / 2);
      }
      System.arraycopy(from.array(), from.skip(bytes), body, size, bytes);
      size += bytes;
    }
  }
}
