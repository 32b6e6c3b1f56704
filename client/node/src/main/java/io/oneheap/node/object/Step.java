package io.oneheap.node.object;

import io.oneheap.protocol.Body;
import org.jspecify.annotations.Nullable;

/** One step of an {@link Edit}. */
abstract sealed class Step {
  abstract Slots applyTo(Slots slots);

  static final class Write extends Step {
    final int slot;
    @Nullable Object value;
    @Nullable Object valueBefore;
    boolean isUndoable;

    // What the first write to the slot was based on. Only a base that changes in place needs seen.
    final SlotSource base;
    final @Nullable Object seen;
    final @Nullable HeldLock locks;

    Write(int slot, SlotSource base, @Nullable Object seen, @Nullable HeldLock locks) {
      this.slot = slot;
      this.base = base;
      this.seen = seen;
      this.locks = locks;
    }

    /** Returns the {@linkplain SlotSource#boxed boxed} slot that this replaces. */
    @Nullable Object seen() {
      return base instanceof Slots version ? version.boxed(slot) : seen;
    }

    /** Returns the base or, if that changes in place, a version that has only this slot of it. */
    Slots version() {
      if (base instanceof Slots version) {
        return version;
      }
      return base.width() == Body.VALUES
          ? Slots.values(slot + 1, each -> each == slot ? seen : null)
          : Slots.packed(base.width(), slot + 1, each -> Boxes.bitsOf(seen));
    }

    Edit.Basis basis() {
      return new Edit.Basis(version(), locks);
    }

    @Override
    Slots applyTo(Slots slots) {
      return slots.with(slot, value);
    }
  }

  static final class Splice extends Step {
    final int index;
    final int removed;
    final int inserted;

    Splice(int index, int removed, int inserted) {
      this.index = index;
      this.removed = removed;
      this.inserted = inserted;
    }

    @Override
    Slots applyTo(Slots slots) {
      return slots.splice(index, removed, inserted);
    }
  }
}
