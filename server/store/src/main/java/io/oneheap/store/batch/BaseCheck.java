package io.oneheap.store.batch;

import io.oneheap.protocol.Changes;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Premises;
import io.oneheap.protocol.Premises.Base;
import io.oneheap.protocol.Premises.Scope;
import io.oneheap.store.memory.Cell;
import io.oneheap.store.memory.Cells;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds whether the slots that a batch relies on still hold what its writer saw there. */
public final class BaseCheck implements Changes.Visitor {
  private final Cells cells;
  private final SlotOffsets slotOffsets;
  private final Long2ObjectMap<Base> bases = new Long2ObjectOpenHashMap<>();

  /** The slots that the present object's sets rely on, with a bit for each, 64 to an entry. */
  private final Int2LongRBTreeMap reliedOn = new Int2LongRBTreeMap();

  private @Nullable Base base;
  private boolean holds = true;

  private BaseCheck(Cells cells, SlotOffsets slotOffsets) {
    this.cells = cells;
    this.slotOffsets = slotOffsets;
  }

  public static boolean holds(
      Input changes, List<Base> bases, Cells cells, SlotOffsets slotOffsets) {
    BaseCheck check = new BaseCheck(cells, slotOffsets);
    bases.forEach(base -> check.bases.put(base.id(), base));
    Changes.reread(changes, check);
    return check.holds;
  }

  @Override
  public void begin(long id) {
    base = holds ? bases.get(id) : null;
    reliedOn.clear();
  }

  @Override
  public void create(int type, int hash, Input body) {}

  @Override
  public void set(int slot, Input value) {
    if (base != null) {
      for (int each = base.scope().firstBehind(slot); each <= slot; each++) {
        reliedOn.put(each / Long.SIZE, reliedOn.get(each / Long.SIZE) | 1L << (each % Long.SIZE));
      }
    }
  }

  @Override
  public void splice(int index, int removed, int inserted) {}

  @Override
  public void end() {
    Cell cell = base == null ? null : cells.find(base.id());
    if (base != null && cell != null) {
      holds = base.scope() != Scope.WHOLE && base.digest() == digest(cell, base.scope());
    }
  }

  private int digest(Cell cell, Scope scope) {
    SlotFinder slots = new SlotFinder(cell, new Output());
    slots.use(slotOffsets, cell.id());
    Output present = new Output();
    if (scope != Scope.FIELDS) {
      present.writeVar(slots.length());
    }
    Premises.Digest digest = new Premises.Digest();
    for (Int2LongMap.Entry group : reliedOn.int2LongEntrySet()) {
      digest.add(present);
      present.clear();
      for (long bits = group.getLongValue(); bits != 0; bits &= bits - 1) {
        slots.copySlot(group.getIntKey() * Long.SIZE + Long.numberOfTrailingZeros(bits), present);
      }
    }
    return digest.add(present).value();
  }
}
