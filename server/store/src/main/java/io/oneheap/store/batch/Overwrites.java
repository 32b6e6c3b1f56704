package io.oneheap.store.batch;

import io.oneheap.protocol.Body;
import io.oneheap.protocol.Changes;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Values;
import io.oneheap.store.memory.Cell;
import io.oneheap.store.memory.Cells;
import io.oneheap.store.past.Past;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A short cut for the commonest batch: one that only replaces values with others of the same size,
 * none of them a reference. Such a batch moves nothing, matters to no index and cannot be refused,
 * so it needs no {@link BatchPlan}.
 */
public final class Overwrites implements Changes.Visitor {
  /** Bounds the work that is wasted on a batch that turns out to need a plan. */
  private static final int MAX_BATCH_BYTES = 512;

  private final Cells cells;
  private final SlotOffsets slotOffsets;
  private final Output window = new Output();
  private final Output oldValue = new Output();
  private final List<Cell> targets = new ArrayList<>();

  /** For each write: its place in {@link #targets}, its offset in that body, and its bytes. */
  private final IntArrayList writes = new IntArrayList();

  private final Output fresh = new Output();

  /** The present object's sets: each a slot, and below it the value's position in the batch. */
  private final LongArrayList sets = new LongArrayList();

  private byte[] batch = {};
  private long id;
  private boolean possible;

  public Overwrites(Cells cells, SlotOffsets slotOffsets) {
    this.cells = cells;
    this.slotOffsets = slotOffsets;
  }

  /** Returns whether a batch is of this kind. It changes nothing. */
  public boolean plan(Input changes) {
    targets.clear();
    writes.clear();
    fresh.clear();
    possible = changes.remaining() <= MAX_BATCH_BYTES;
    if (possible) {
      batch = changes.array();
      Changes.read(changes.duplicate(), this);
    }
    return possible;
  }

  /** Returns the cells that the planned batch changes, in its order. */
  public List<Cell> targets() {
    return targets;
  }

  /** Notes what {@link #write} will replace. */
  public void noteIn(Past past) {
    for (int target = 0, i = 0; target < targets.size(); target++) {
      Cell cell = targets.get(target);
      past.begin(cell);
      for (; i < writes.size() && writes.getInt(i) == target; i += 3) {
        past.replacing(cell, writes.getInt(i + 1), writes.getInt(i + 2), writes.getInt(i + 2));
      }
      past.end(cell);
    }
  }

  public void write() {
    for (int i = 0, taken = 0; i < writes.size(); i += 3) {
      int bytes = writes.getInt(i + 2);
      Input value = new Input(fresh.array(), taken, bytes);
      targets.get(writes.getInt(i)).write(writes.getInt(i + 1), value);
      taken += bytes;
    }
  }

  @Override
  public void begin(long next) {
    id = next;
    sets.clear();
  }

  @Override
  public void create(int type, int hash, Input body) {
    giveUp();
  }

  @Override
  public void set(int slot, Input value) {
    sets.add((long) slot << Integer.SIZE | value.position());
    Values.skip(value, this::giveUpFor);
  }

  @Override
  public void splice(int index, int removed, int inserted) {
    giveUp();
  }

  @Override
  public void end() {
    Cell cell = possible && !Ids.isBucket(id) && !sets.isEmpty() ? cells.find(id) : null;
    if (cell == null || cell.isDoubted()) {
      giveUp();
      return;
    }
    targets.add(cell);
    SlotFinder slots = new SlotFinder(cell, window);
    slots.use(slotOffsets, id);
    Arrays.sort(sets.elements(), 0, sets.size());
    for (int i = 0, lastSlot = -1; possible && i < sets.size(); i++) {
      int slot = (int) (sets.getLong(i) >>> Integer.SIZE);
      int position = (int) sets.getLong(i);
      if (slot == lastSlot || slot >= slots.length()) {
        giveUp();
      } else {
        planWrite(cell, slots, slot, new Input(batch, position, batch.length - position));
      }
      lastSlot = slot;
    }
  }

  private void planWrite(Cell cell, SlotFinder slots, int slot, Input value) {
    int offset = slots.offsetOf(slot);
    int bytes = slots.offsetOf(slot + 1) - offset;
    int start = fresh.size();
    Rewrite.encode(value, slots.width(), fresh);
    if (fresh.size() - start != bytes) {
      giveUp();
    } else if (slots.width() == Body.VALUES) {
      oldValue.clear();
      cell.copy(offset, bytes, oldValue);
      Values.skip(oldValue.toInput(), this::giveUpFor);
    }
    writes.add(targets.size() - 1);
    writes.add(offset);
    writes.add(bytes);
  }

  private void giveUpFor(long unusedReference) {
    giveUp();
  }

  private void giveUp() {
    possible = false;
  }
}
