package io.oneheap.store.batch;

import io.oneheap.protocol.Body;
import io.oneheap.protocol.Changes;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.ReadSet;
import io.oneheap.protocol.Values;
import io.oneheap.store.memory.Cell;
import io.oneheap.store.memory.Cells;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds whether a {@link ReadSet} is still true, and works out its additions. */
public final class ReadCheck implements ReadSet.Visitor {
  private record Sum(long id, int slot, Object value) {}

  private final Output buffer = new Output();
  private final Output present = new Output();
  private final List<Sum> sums = new ArrayList<>();
  private @Nullable Cell cell;
  private @Nullable SlotFinder slots;
  private boolean holds = true;

  private ReadCheck() {}

  /**
   * Returns the changes that the section would make if it ran now, or null if it must run again.
   */
  public static @Nullable Input changesNow(
      ReadSet reads, Input changes, Cells cells, SlotOffsets slotOffsets) {
    ReadCheck check = new ReadCheck();
    for (ReadSet.Entry entry : reads.entries()) {
      Cell cell = cells.find(entry.id());
      if (cell == null
          || (cell.stamp() != entry.stamp() && !check.holds(entry, cell, slotOffsets))) {
        return null;
      }
    }
    return check.sums.isEmpty() ? changes : new SumWriter(check.sums, changes).write();
  }

  private boolean holds(ReadSet.Entry entry, Cell changed, SlotOffsets slotOffsets) {
    if (entry.isWhole()) {
      return false;
    }
    cell = changed;
    slots = new SlotFinder(changed, buffer);
    slots.use(slotOffsets, entry.id());
    entry.visit(this);
    return holds;
  }

  @Override
  public void read(int slot, Input seen) {
    load(slot);
    int from = seen.position();
    holds &=
        Arrays.equals(
            present.array(), 0, present.size(), seen.array(), from, from + seen.remaining());
  }

  @Override
  public void added(int slot, long amount) {
    load(slot);
    long id = Objects.requireNonNull(cell).id();
    boolean hasValues = Objects.requireNonNull(slots).width() == Body.VALUES;
    Object value = hasValues ? Values.read(present.toInput()) : null;
    if (value instanceof Integer number) {
      sums.add(new Sum(id, slot, number + (int) amount));
    } else if (value instanceof Long number) {
      sums.add(new Sum(id, slot, number + amount));
    } else {
      holds = false;
    }
  }

  private void load(int slot) {
    present.clear();
    Objects.requireNonNull(slots).copySlot(slot, present);
  }

  /** Copies changes, with the sums in place of what their node has guessed. */
  private static final class SumWriter implements Changes.Visitor {
    private final List<Sum> sums;
    private final Input changes;
    private final Output out;
    private int copiedTo;
    private long id;

    SumWriter(List<Sum> sums, Input changes) {
      this.sums = sums;
      this.changes = changes;
      out = new Output(changes.remaining() + Long.BYTES);
      copiedTo = changes.position();
    }

    Input write() {
      Changes.read(changes.duplicate(), this);
      copyTo(changes.position() + changes.remaining());
      return out.toInput();
    }

    @Override
    public void begin(long object) {
      id = object;
    }

    @Override
    public void set(int slot, Input guess) {
      for (Sum sum : sums) {
        if (sum.id == id && sum.slot == slot) {
          copyTo(guess.position());
          Values.write(out, sum.value);
          copiedTo += guess.remaining();
          return;
        }
      }
    }

    private void copyTo(int end) {
      out.writeBytes(changes.array(), copiedTo, end - copiedTo);
      copiedTo = end;
    }

    @Override
    public void create(int type, int hash, Input body) {}

    @Override
    public void splice(int index, int removed, int inserted) {}

    @Override
    public void end() {}
  }
}
