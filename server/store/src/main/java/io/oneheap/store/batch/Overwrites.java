package io.oneheap.store.batch;

import io.oneheap.protocol.Body;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Limits;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.SlotSets;
import io.oneheap.protocol.Values;
import io.oneheap.store.memory.Cell;
import io.oneheap.store.memory.Cells;
import io.oneheap.store.past.Past;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * A short cut for the commonest batch: one that only replaces values with others, none of them a
 * reference, and leaves each object in its cell. Such a batch matters to no index and cannot be
 * refused, so it needs no {@link BatchPlan}.
 */
public final class Overwrites {
  private static final int OFFSET = 0;
  private static final int OLD_BYTES = 1;
  private static final int NEW_BYTES = 2;
  private static final int NUMBERS_PER_SET = 3;

  private final Cells cells;
  private final SlotOffsets slotOffsets;
  private final SlotSets sets = new SlotSets();
  private final Output buffer = new Output();
  private final Output oldValue = new Output();
  private final List<Cell> targets = new ArrayList<>();

  /** For each set: its offset in the old body, the bytes that it replaces, and its own. */
  private final IntArrayList ranges = new IntArrayList();

  /** The values of all the sets, as their bodies will hold them. */
  private final Output fresh = new Output();

  public Overwrites(Cells cells, SlotOffsets slotOffsets) {
    this.cells = cells;
    this.slotOffsets = slotOffsets;
  }

  /** Returns whether a batch is of this kind. It changes nothing. */
  public boolean plan(Input changes, Room room) {
    if (!sets.read(changes)) {
      return false;
    }
    targets.clear();
    ranges.clear();
    fresh.clear();
    for (int object = 0; object < sets.objects(); object++) {
      Cell cell = cells.find(sets.id(object));
      if (cell == null || cell.isDoubted() || !planSets(object, cell, changes, room)) {
        return false;
      }
      targets.add(cell);
    }
    return true;
  }

  private boolean planSets(int object, Cell cell, Input changes, Room room) {
    SlotFinder slots = new SlotFinder(cell, buffer);
    slots.use(slotOffsets, sets.id(object));
    int growth = 0;
    boolean moves = false;
    for (int set = sets.firstSet(object); set < sets.endOfSets(object); set++) {
      int slot = sets.slot(set);
      if (slot >= slots.length()) {
        return false;
      }
      int offset = slots.offsetOf(slot);
      int oldBytes = slots.offsetOf(slot + 1) - offset;
      if (slots.width() == Body.VALUES && refers(cell, offset, oldBytes)) {
        return false;
      }
      int start = fresh.size();
      Rewrite.encode(sets.value(set, changes), slots.width(), fresh);
      int newBytes = fresh.size() - start;
      ranges.add(offset);
      ranges.add(oldBytes);
      ranges.add(newBytes);
      growth += newBytes - oldBytes;
      moves |= newBytes != oldBytes;
    }
    return !moves || mayMove(slots.length(), cell.size(), cell.size() + growth, room);
  }

  private boolean refers(Cell cell, int offset, int bytes) {
    if (!Values.mayRefer(cell.byteAt(offset))) {
      return false;
    }
    boolean[] found = {false};
    oldValue.clear();
    cell.copy(offset, bytes, oldValue);
    Values.skip(oldValue.toInput(), id -> found[0] = true);
    return found[0];
  }

  /** A longer body has {@link SlotOffsets} to move too, and a full store has its own verdicts. */
  private static boolean mayMove(int length, int oldSize, int newSize, Room room) {
    return length < SlotOffsets.STRIDE
        && room == Room.FREE
        && newSize <= Limits.OBJECT_BYTES
        && Cells.costBytes(newSize) == Cells.costBytes(oldSize);
  }

  /** Returns the cells that the planned batch changes, in its order. */
  public List<Cell> targets() {
    return targets;
  }

  /** Notes what {@link #write} will replace. */
  public void noteIn(Past past) {
    for (int object = 0; object < targets.size(); object++) {
      Cell cell = targets.get(object);
      past.begin(cell);
      for (int set = sets.firstSet(object); set < sets.endOfSets(object); set++) {
        past.replacing(cell, range(set, OFFSET), range(set, OLD_BYTES), range(set, NEW_BYTES));
      }
      past.end(cell);
    }
  }

  public void write() {
    for (int object = 0, taken = 0; object < targets.size(); object++) {
      Cell cell = targets.get(object);
      int set = sets.firstSet(object);
      int end = sets.endOfSets(object);
      for (; set < end && range(set, NEW_BYTES) == range(set, OLD_BYTES); set++) {
        cell.write(range(set, OFFSET), new Input(fresh.array(), taken, range(set, NEW_BYTES)));
        taken += range(set, NEW_BYTES);
      }
      if (set < end) {
        taken = writeTail(cell, set, end, taken);
      }
    }
  }

  /** Writes a body anew from a set on. Returns how much of {@link #fresh} is then taken. */
  private int writeTail(Cell cell, int first, int end, int takenBefore) {
    int taken = takenBefore;
    buffer.clear();
    for (int set = first; set < end; set++) {
      buffer.writeBytes(fresh.array(), taken, range(set, NEW_BYTES));
      taken += range(set, NEW_BYTES);
      int kept = range(set, OFFSET) + range(set, OLD_BYTES);
      cell.copy(kept, (set + 1 < end ? range(set + 1, OFFSET) : cell.size()) - kept, buffer);
    }
    int offset = range(first, OFFSET);
    cells.resize(cell, offset + buffer.size(), offset).write(offset, buffer.toInput());
    return taken;
  }

  private int range(int set, int number) {
    return ranges.getInt(NUMBERS_PER_SET * set + number);
  }
}
