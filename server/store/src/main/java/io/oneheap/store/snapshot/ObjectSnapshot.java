package io.oneheap.store.snapshot;

import io.oneheap.protocol.Body;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Invariants;
import io.oneheap.protocol.Limits;
import io.oneheap.protocol.MalformedException;
import io.oneheap.protocol.Output;
import io.oneheap.store.memory.Cell;
import io.oneheap.store.memory.Cells;
import io.oneheap.store.memory.CommonLocks;
import io.oneheap.store.memory.Region;
import io.oneheap.store.memory.Slabs;
import io.oneheap.store.memory.StoredVersion;
import java.io.UncheckedIOException;

/**
 * Writes out the objects of one moment, a chunk at a time, while batches go on changing them.
 *
 * <p>Each snapshot has a new epoch, and owes every cell that carries an older one. A cell that is
 * about to change is first copied to the backlog. The cursor takes the rest, from the end of each
 * size class to its start, which is the only way that cells move, so none can slip behind it.
 *
 * <p>A chunk is a format version, then for each object its id, stamp, type, hash, common locks,
 * fate and sized body.
 */
public final class ObjectSnapshot {
  private static final int FORMAT_VERSION = 3;

  /** That of data formats 1 to 4, which has no hashes or locks. */
  private static final int OLD_VERSION = 2;

  private static final Fate[] FATES = Fate.values();

  /** Requests wait while a chunk is made, which at this size takes about 50 µs. */
  private static final int CHUNK_BYTES = 128 << 10;

  /** Bounds a chunk's time when the cursor meets only cells that are not owed. */
  private static final int CHUNK_CELLS = 1 << 12;

  /** Keeps each header in the backlog within one slab. */
  private static final int ALIGNMENT = 64;

  private final Cells cells;

  /** A stack of cells, each followed by its start. */
  private final Region backlog;

  private boolean running;
  private boolean isBacklogGrowing;
  private Fate fateOfDoubted = Fate.DOUBTED;
  private int epoch;
  private int sizeClass;
  private long cellsAhead;

  /** Hears each object of a chunk. */
  public interface Reader {
    void object(long id, StoredVersion version, CommonLocks locks, Fate fate);
  }

  public ObjectSnapshot(Cells cells, Slabs slabs) {
    this.cells = cells;
    this.backlog = new Region(slabs);
    slabs.whenShort(this::makeRoom);
  }

  private void makeRoom() {
    if (!isBacklogGrowing) {
      abandon();
    }
  }

  /** Returns false once it has ended, or was abandoned, which a lack of memory also causes. */
  public boolean isRunning() {
    return running;
  }

  public int epoch() {
    return epoch;
  }

  public long backlogBytes() {
    return backlog.size();
  }

  public void begin(boolean condemned) {
    abandon();
    fateOfDoubted = condemned ? Fate.CONDEMNED : Fate.DOUBTED;
    running = true;
    epoch++;
    sizeClass = 0;
    cellsAhead = Long.MAX_VALUE;
  }

  public void abandon() {
    running = false;
    backlog.truncate(0);
  }

  /** Must be called before a cell is changed or removed. */
  public void preserve(Cell cell) {
    if (running && cell.epoch() != epoch) {
      int bytes = Cell.HEADER_BYTES + cell.size() + Long.BYTES;
      isBacklogGrowing = true;
      try {
        long start = backlog.grow((bytes + ALIGNMENT - 1) & -ALIGNMENT);
        cell.copyTo(new Cell(backlog, start), cell.size());
        backlog.putLong(backlog.size() - Long.BYTES, start);
      } catch (UncheckedIOException noRoom) {
        abandon();
      }
      isBacklogGrowing = false;
    }
  }

  public boolean nextChunk(Output out) {
    Invariants.check(running, "a chunk belongs to a snapshot that has begun");
    int end = out.size() + CHUNK_BYTES;
    beginChunk(out);
    for (int visits = 0; running && visits < CHUNK_CELLS && out.size() < end; visits++) {
      if (backlog.size() > 0) {
        long start = backlog.getLong(backlog.size() - Long.BYTES);
        write(new Cell(backlog, start), out);
        backlog.truncate(start);
      } else {
        advance(out);
      }
    }
    return running;
  }

  private void advance(Output out) {
    cellsAhead = Math.min(cellsAhead, cells.countIn(sizeClass));
    if (cellsAhead == 0) {
      sizeClass++;
      cellsAhead = Long.MAX_VALUE;
      running = sizeClass < Cells.SIZE_CLASSES;
      return;
    }
    cellsAhead--;
    Cell cell = cells.at(sizeClass, cellsAhead);
    if (cell.epoch() != epoch) {
      cell.setEpoch(epoch);
      write(cell, out);
    }
  }

  private void write(Cell cell, Output out) {
    writeHead(out, cell.id(), cell.stamp(), cell.type(), cell.hash(), cell.locks());
    out.writeChoice(cell.isDoubted() ? fateOfDoubted : Fate.LIVE).writeVar(cell.size());
    cell.copy(0, cell.size(), out);
  }

  private static void writeHead(
      Output out, long id, long stamp, int type, int hash, CommonLocks locks) {
    out.writeVar(id).writeVar(stamp).writeVar(type).writeVar(hash);
    boolean hasNear = locks.near() != CommonLocks.NO_NEAR;
    out.writeVar(locks.since()).writeVar(locks.inner()).writeBoolean(hasNear);
    if (hasNear) {
      out.writeSigned(locks.near());
    }
  }

  private static CommonLocks readLocks(Input in) {
    return new CommonLocks(
        in.readVar(), in.readVar(), in.readBoolean() ? (int) in.readSigned() : CommonLocks.NO_NEAR);
  }

  public static Output beginChunk(Output out) {
    return out.writeVar(FORMAT_VERSION);
  }

  /** Adds a live object to a chunk that no store is writing. */
  public static Output add(Output chunk, long id, StoredVersion version, CommonLocks locks) {
    writeHead(chunk, id, version.stamp(), version.type(), version.hash(), locks);
    return chunk.writeChoice(Fate.LIVE).writeSized(version.body());
  }

  public static void read(Input chunk, Reader reader) {
    long format = chunk.readVar();
    boolean isOld = format == OLD_VERSION;
    if (format != FORMAT_VERSION && !isOld) {
      throw new MalformedException(
          "the snapshot has format " + format + " and this server reads " + FORMAT_VERSION);
    }
    while (chunk.hasRemaining()) {
      long id = Ids.read(chunk);
      long stamp = chunk.readVar();
      int type = chunk.readInt(Integer.MAX_VALUE);
      int hash = isOld ? 0 : chunk.readInt(Integer.MAX_VALUE);
      CommonLocks locks = isOld ? CommonLocks.unknownThrough(stamp) : readLocks(chunk);
      Fate fate = chunk.readChoice(FATES);
      Input body = chunk.readSized();
      if (body.remaining() > Limits.OBJECT_BYTES
          || (Ids.isBucket(id) && Body.readWidth(body.duplicate()) != Body.VALUES)) {
        throw new MalformedException("object " + id + " has an impossible body");
      }
      Body.skip(body.duplicate(), ref -> {});
      reader.object(id, new StoredVersion(stamp, type, hash, body), locks, fate);
    }
  }
}
