package io.oneheap.store.batch;

import io.oneheap.protocol.Body;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Values;
import io.oneheap.store.memory.BodySource;
import io.oneheap.store.memory.Cell;
import io.oneheap.store.memory.Cells;
import io.oneheap.store.memory.ScratchBody;
import io.oneheap.store.past.Past;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.function.IntUnaryOperator;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An object's next body, worked out but not yet stored: fresh bytes, with runs of the old body
 * between them. Its size is known without copying those runs.
 */
public final class Rewrite {
  private static final int PIECE_BYTES = 64 << 10;

  /** Where a body is written, piece by piece. */
  interface Target {
    void write(int at, Input bytes);
  }

  private final long id;
  private final int type;
  private final int hash;
  private final boolean hasSteps;
  private final BodySource origin;
  private final boolean stored;
  private final int oldSize;
  private final int oldValuesOffset;
  private final int length;

  /**
   * The fresh bytes, less the blanks. A batch that is then refused must not need room for those.
   */
  private final Output written = new Output();

  /** For each run of blanks: the size of {@link #written} before it, and its bytes. */
  private final IntArrayList blanks = new IntArrayList();

  private int blankBytes;

  /** For each run: the fresh bytes before it, its old offset and its bytes. */
  private final IntArrayList runs = new IntArrayList();

  /** For each run of a long body: its first old slot, its end, and how its slots and bytes move. */
  private final IntArrayList keptSlots = new IntArrayList();

  private int keptBytes;

  /** Turns a draft's steps into bytes. */
  Rewrite(Draft draft) {
    EditScript script = draft.steps.finish();
    SlotFinder slots = draft.slots;
    byte[] batch = draft.batch;
    this.id = draft.id;
    this.type = draft.type;
    this.hash = draft.hash;
    this.hasSteps = draft.steps.count() > 0;
    this.origin = draft.origin;
    this.stored = draft.isStored;
    this.oldSize = draft.oldSize;
    this.oldValuesOffset = draft.oldValuesOffset;
    this.length = script.length();
    Body.writeHeader(written, slots.width(), length);
    int slot = 0;
    for (int piece = 0; piece < script.pieces(); piece++) {
      int from = script.origin(piece);
      int count = script.count(piece);
      if (EditScript.isOld(from)) {
        keep(slots, from, count, slot);
      } else if (from == EditScript.BLANK) {
        addBlanks(count * Math.max(1, slots.width()));
      } else {
        int position = EditScript.flipValue(from);
        encode(new Input(batch, position, batch.length - position), slots.width(), written);
      }
      slot += count;
    }
  }

  private void keep(SlotFinder slots, int from, int count, int newSlot) {
    int offset = slots.offsetOf(from);
    int bytes = slots.offsetOf(from + count) - offset;
    if (SlotOffsets.isLong(length)) {
      keptSlots.add(from);
      keptSlots.add(from + count);
      keptSlots.add(newSlot - from);
      keptSlots.add(size() - offset);
    }
    runs.add(freshBytes());
    runs.add(offset);
    runs.add(bytes);
    keptBytes += bytes;
  }

  private void addBlanks(int bytes) {
    blanks.add(written.size());
    blanks.add(bytes);
    blankBytes += bytes;
  }

  private Output withBlanks() {
    if (blanks.isEmpty()) {
      return written;
    }
    Output all = new Output(freshBytes());
    int taken = 0;
    for (int i = 0; i < blanks.size(); i += 2) {
      all.writeBytes(written.array(), taken, blanks.getInt(i) - taken);
      taken = blanks.getInt(i);
      BodySource.BLANKS.copy(0, blanks.getInt(i + 1), all);
    }
    return all.writeBytes(written.array(), taken, written.size() - taken);
  }

  /** Consumes a batch's value, and writes it as a slot of a body of this width. */
  static void encode(Input value, int width, Output to) {
    if (width == Body.VALUES) {
      int start = value.position();
      Values.skip(value);
      to.writeBytes(value.array(), start, value.position() - start);
    } else {
      long bits = Values.readBits(value);
      for (int i = 0; i < width; i++) {
        to.writeByte((int) (bits >>> (Byte.SIZE * i)));
      }
    }
  }

  public long id() {
    return id;
  }

  public int hash() {
    return hash;
  }

  /** Returns false if it only creates the object. */
  public boolean hasSteps() {
    return hasSteps;
  }

  public int type() {
    return type;
  }

  int size() {
    return freshBytes() + keptBytes;
  }

  /** If so, it keeps nothing of the stored body, and is good only until the next is worked out. */
  boolean restsOnScratch() {
    return origin instanceof ScratchBody;
  }

  /** Returns about how much Java heap its contents take. */
  long javaBytes() {
    return written.size() + (long) Integer.BYTES * (blanks.size() + runs.size() + keptSlots.size());
  }

  private IntList keptRuns() {
    return restsOnScratch() ? IntList.of() : runs;
  }

  private int freshBytes() {
    return written.size() + blankBytes;
  }

  public boolean vanishes() {
    return length == 0 && Ids.isBucket(id);
  }

  public IntList keptSlots() {
    return restsOnScratch() ? IntList.of() : keptSlots;
  }

  int bodyGrowthBytes() {
    return size() - (stored ? oldSize : 0);
  }

  int storeGrowthBytes(IntUnaryOperator costOfBody) {
    return (vanishes() ? 0 : costOfBody.applyAsInt(size()))
        - (stored ? costOfBody.applyAsInt(oldSize) : 0);
  }

  /** Reports each id in the slots of {@code old} that the new body does not keep. */
  public void droppedReferences(Cell old, Output buffer, LongConsumer to) {
    IntList kept = keptRuns();
    int from = oldValuesOffset;
    for (int i = 0; i <= kept.size(); i += 3) {
      int until = i < kept.size() ? kept.getInt(i + 1) : oldSize;
      if (until > from) {
        buffer.clear();
        old.copy(from, until - from, buffer);
        for (Input dropped = buffer.toInput(); dropped.hasRemaining(); ) {
          Values.skip(dropped, to);
        }
      }
      from = i < kept.size() ? Math.max(from, until + kept.getInt(i + 2)) : from;
    }
    buffer.clear();
  }

  /** Notes the parts of {@code old} that the new body does not keep. */
  public void noteIn(Past past, Cell old) {
    if (vanishes()) {
      past.removing(old);
      return;
    }
    past.begin(old);
    IntList kept = keptRuns();
    int from = 0;
    int freshTaken = 0;
    for (int i = 0; i < kept.size(); i += 3) {
      past.replacing(old, from, kept.getInt(i + 1) - from, kept.getInt(i) - freshTaken);
      freshTaken = kept.getInt(i);
      from = kept.getInt(i + 1) + kept.getInt(i + 2);
    }
    int lastBytes = restsOnScratch() ? size() : freshBytes() - freshTaken;
    past.replacing(old, from, oldSize - from, lastBytes);
    past.end(old);
  }

  /**
   * Stores the new body. The runs move within the cell, and one that keeps its offset stays.
   *
   * @param old where the object lies now, which may not be where it lay when this was worked out
   */
  public Cell writeOver(@Nullable Cell old, Cells cells, Output buffer) {
    if (old == null || restsOnScratch()) {
      Cell cell = old == null ? cells.add(id, size()) : cells.resize(old, size(), 0);
      writeAll(cell::write, buffer);
      return cell;
    }
    boolean grows = size() > oldSize;
    Cell cell = grows ? cells.resize(old, size(), oldSize) : old;
    moveRuns(cell);
    Output fresh = withBlanks();
    int freshTaken = 0;
    int kept = 0;
    for (int i = 0; i < runs.size(); i += 3) {
      cell.write(freshTaken + kept, fresh.array(), freshTaken, runs.getInt(i) - freshTaken);
      freshTaken = runs.getInt(i);
      kept += runs.getInt(i + 2);
    }
    cell.write(freshTaken + kept, fresh.array(), freshTaken, fresh.size() - freshTaken);
    return grows ? cell : cells.resize(cell, size(), size());
  }

  /** Those that move down go in order, and then the others backwards. So none lands on another. */
  private void moveRuns(Cell cell) {
    int kept = 0;
    for (int i = 0; i < runs.size(); i += 3) {
      if (runs.getInt(i) + kept < runs.getInt(i + 1)) {
        cell.move(runs.getInt(i + 1), runs.getInt(i + 2), runs.getInt(i) + kept);
      }
      kept += runs.getInt(i + 2);
    }
    for (int i = runs.size() - 3; i >= 0; i -= 3) {
      kept -= runs.getInt(i + 2);
      if (runs.getInt(i) + kept > runs.getInt(i + 1)) {
        cell.move(runs.getInt(i + 1), runs.getInt(i + 2), runs.getInt(i) + kept);
      }
    }
  }

  /** Writes the whole body to a place apart from its origin. */
  void writeAll(Target target, Output buffer) {
    int at = 0;
    int freshTaken = 0;
    int writtenTaken = 0;
    int run = 0;
    int blank = 0;
    while (at < size()) {
      int beforeRun = run < runs.size() ? runs.getInt(run) - freshTaken : Integer.MAX_VALUE;
      int beforeBlanks =
          (blank < blanks.size() ? blanks.getInt(blank) : written.size()) - writtenTaken;
      int bytes = Math.min(beforeRun, beforeBlanks);
      if (beforeRun == 0) {
        bytes = runs.getInt(run + 2);
        pour(origin, runs.getInt(run + 1), bytes, target, at, buffer);
        run += 3;
      } else if (beforeBlanks == 0) {
        bytes = blanks.getInt(blank + 1);
        pour(BodySource.BLANKS, 0, bytes, target, at, buffer);
        blank += 2;
        freshTaken += bytes;
      } else {
        target.write(at, new Input(written.array(), writtenTaken, bytes));
        writtenTaken += bytes;
        freshTaken += bytes;
      }
      at += bytes;
    }
  }

  private static void pour(
      BodySource source, int from, int bytes, Target target, int at, Output buffer) {
    for (int done = 0; done < bytes; done += PIECE_BYTES) {
      buffer.clear();
      source.copy(from + done, Math.min(PIECE_BYTES, bytes - done), buffer);
      target.write(at + done, buffer.toInput());
    }
  }
}
