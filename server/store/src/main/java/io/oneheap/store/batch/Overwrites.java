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
import org.jspecify.annotations.Nullable;

/**
 * A short cut for the commonest batch: one that only replaces values with others, none of them a
 * reference, and leaves each object in its cell. Such a batch matters to no index and cannot be
 * refused, so it needs no {@link BatchPlan}.
 */
public final class Overwrites {
  // A range is what one object's sets of neighbouring slots replace. These are its numbers.
  private static final int OFFSET = 0;
  private static final int OLD_BYTES = 1;
  private static final int NEW_BYTES = 2;
  private static final int NUMBERS = 3;

  private final Cells cells;
  private final SlotOffsets slotOffsets;
  private final SlotSets sets = new SlotSets();
  private final Output buffer = new Output();
  private final Output oldValues = new Output();
  private final int[] ranges = new int[NUMBERS * SlotSets.MAX_SETS];

  /** Where each object's ranges start, and then where the last one's end. */
  private final int[] starts = new int[SlotSets.MAX_OBJECTS + 1];

  /** The values of all the sets, as their bodies will hold them. */
  private final Output fresh = new Output();

  public Overwrites(Cells cells, SlotOffsets slotOffsets) {
    this.cells = cells;
    this.slotOffsets = slotOffsets;
  }

  /** Returns the cells that a batch changes, in its order, or null if it is not of this kind. */
  public Cell @Nullable [] plan(Input changes, Room room) {
    if (!sets.read(changes)) {
      return null;
    }
    fresh.clear();

    Cell[] targets = new Cell[sets.objects()];
    for (int object = 0; object < targets.length; object++) {
      Cell cell = cells.find(sets.id(object));
      if (cell == null || cell.isDoubted() || !planRanges(object, cell, changes, room)) {
        return null;
      }
      targets[object] = cell;
    }
    return targets;
  }

  private boolean planRanges(int object, Cell cell, Input changes, Room room) {
    SlotFinder slots = new SlotFinder(cell, buffer);
    int end = sets.endOfSets(object);
    if (sets.slot(end - 1) >= slots.length()) {
      return false;
    }
    slots.use(slotOffsets, sets.id(object));
    int range = starts[object];
    int growth = 0;
    boolean moves = false;
    for (int set = sets.firstSet(object); set < end; range += NUMBERS) {
      int first = sets.slot(set);
      int start = fresh.size();
      int count = 0;
      int offset = slots.offsetOf(first);
      // A range stops where an offset is remembered, or a slot could move within it unnoticed.
      int most = slots.slotsUntilMark(first);
      for (; set < end && count < most && sets.slot(set) == first + count; set++, count++) {
        addValue(sets.value(set, changes), slots.width());
      }
      int oldBytes = slots.offsetOf(first + count) - offset;
      int newBytes = fresh.size() - start;
      if (slots.width() == Body.VALUES && refers(cell, offset, oldBytes)) {
        return false;
      }
      ranges[range + OFFSET] = offset;
      ranges[range + OLD_BYTES] = oldBytes;
      ranges[range + NEW_BYTES] = newBytes;
      growth += newBytes - oldBytes;
      moves |= newBytes != oldBytes;
    }
    starts[object + 1] = range;
    return !moves || mayMove(slots.length(), cell.size(), cell.size() + growth, room);
  }

  private boolean refers(Cell cell, int offset, int bytes) {
    oldValues.clear();
    cell.copy(offset, bytes, oldValues);
    for (int at = 0, size; at < bytes; at += size) {
      size = Values.sizeUnlessItRefers(oldValues.array(), at, bytes - at);
      if (size == 0) {
        return true;
      }
    }
    return false;
  }

  private void addValue(Input value, int width) {
    if (width == Body.VALUES) {
      fresh.writeBytes(value);
    } else {
      Rewrite.encode(value, width, fresh);
    }
  }

  /** A longer body has {@link SlotOffsets} to move too, and a full store has its own verdicts. */
  private static boolean mayMove(int length, int oldSize, int newSize, Room room) {
    return length < SlotOffsets.STRIDE
        && room == Room.FREE
        && newSize <= Limits.OBJECT_BYTES
        && Cells.costBytes(newSize) == Cells.costBytes(oldSize);
  }

  /** Notes what {@link #write} will replace. */
  public void noteIn(Past past, Cell[] targets) {
    for (int object = 0; object < targets.length; object++) {
      Cell cell = targets[object];
      past.begin(cell);
      for (int at = starts[object]; at < starts[object + 1]; at += NUMBERS) {
        past.replacing(cell, ranges[at + OFFSET], ranges[at + OLD_BYTES], ranges[at + NEW_BYTES]);
      }
      past.end(cell);
    }
  }

  public void write(Cell[] targets) {
    for (int object = 0, taken = 0; object < targets.length; object++) {
      Cell cell = targets[object];
      int at = starts[object];
      int end = starts[object + 1];
      for (; at < end && ranges[at + NEW_BYTES] == ranges[at + OLD_BYTES]; at += NUMBERS) {
        cell.write(ranges[at + OFFSET], fresh.array(), taken, ranges[at + NEW_BYTES]);
        taken += ranges[at + NEW_BYTES];
      }
      if (at < end) {
        taken = writeTail(cell, at, end, taken);
      }
    }
  }

  /** Writes a body anew from a range on. Returns how much of {@link #fresh} is then taken. */
  private int writeTail(Cell cell, int first, int end, int takenBefore) {
    int taken = takenBefore;
    buffer.clear();
    for (int at = first; at < end; at += NUMBERS) {
      buffer.writeBytes(fresh.array(), taken, ranges[at + NEW_BYTES]);
      taken += ranges[at + NEW_BYTES];
      int kept = ranges[at + OFFSET] + ranges[at + OLD_BYTES];
      int until = at + NUMBERS < end ? ranges[at + NUMBERS + OFFSET] : cell.size();
      cell.copy(kept, until - kept, buffer);
    }
    int offset = ranges[first + OFFSET];
    cells.resize(cell, offset + buffer.size(), offset).write(offset, buffer.toInput());
    return taken;
  }
}
