package io.oneheap.node.section;

import io.oneheap.node.object.Creation;
import io.oneheap.node.object.Edit;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.protocol.Body;
import io.oneheap.protocol.Changes;
import io.oneheap.protocol.OutOfLine;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.ReadSet;
import io.oneheap.protocol.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One object as a {@link Speculation} uses it. The section relies either on the <i>whole</i> of one
 * version, or only on the slots that it has touched, in a copy that may be out of date.
 */
@OutOfLine
public final class SpeculatedObject {
  private static final class Slot {
    final int number;
    int reads;
    int writes;
    int additions;
    @Nullable Object value;

    Slot(int number) {
      this.number = number;
    }
  }

  public final Handle handle;
  public boolean isWhole;

  /** Whether the thread had used it before, or has made it. */
  public boolean isKnown;

  // How the copy stood when it was taken.
  public long stamp;
  public Creation creation = Creation.SAVED;
  public int retirements;

  /** The copy beneath the caller's draft. Only a whole object has the section's writes here. */
  private Slots version = Slots.of();

  /** In rising order. A whole object has none. */
  private final List<Slot> slots = new ArrayList<>(0);

  /** A whole object's writes. */
  private final List<Consumer<Edit>> steps = new ArrayList<>(0);

  SpeculatedObject(Handle handle, boolean isWhole) {
    this.handle = handle;
    this.isWhole = isWhole;
  }

  public void beginWith(Slots first) {
    version = first;
  }

  /** Follows the setting of {@link #isWhole} for an object that was in use. */
  void takeInSlots() {
    for (Slot slot : slots) {
      if (slot.writes > 0) {
        set(slot.number, slot.value, false);
      }
    }
    slots.clear();
  }

  Slots version() {
    return version;
  }

  /** Returns a slot's value, or its boxed bits. */
  @Nullable Object get(int number) {
    if (isWhole) {
      return version.boxed(number);
    }
    Slot slot = slot(number);
    slot.reads++;
    return slot.writes > 0 ? version.asStored(slot.value) : version.boxed(number);
  }

  void set(int number, @Nullable Object value, boolean isAddition) {
    if (isWhole) {
      version = version.with(number, value);
      steps.add(edit -> edit.set(number, value));
      return;
    }
    Slot slot = slot(number);
    slot.writes++;
    slot.additions += isAddition ? 1 : 0;
    slot.value = value;
  }

  void splice(int index, int removed, int inserted) {
    version = version.splice(index, removed, inserted);
    steps.add(edit -> edit.splice(index, removed, inserted));
  }

  private Slot slot(int number) {
    int place = slots.size();
    while (place > 0 && slots.get(place - 1).number >= number) {
      place--;
    }
    if (place == slots.size() || slots.get(place).number != number) {
      slots.add(place, new Slot(number));
    }
    return slots.get(place);
  }

  public boolean isWritten() {
    boolean written = !steps.isEmpty();
    for (int i = 0; i < slots.size(); i++) {
      written |= slots.get(i).writes > 0;
    }
    return written;
  }

  /** Makes a whole object's writes in a draft. */
  public void replay(Edit draft) {
    for (int i = 0; i < steps.size(); i++) {
      steps.get(i).accept(draft);
    }
  }

  /** Adds the writes to single slots to a batch's changes, and shows {@code stored} each value. */
  public void writeChanges(Output out, Consumer<@Nullable Object> stored) {
    Changes.begin(out, handle.id());
    for (Slot slot : slots) {
      if (slot.writes > 0) {
        stored.accept(slot.value);
        Changes.set(out, slot.number);
        Values.write(out, slot.value);
      }
    }
    Changes.end(out);
  }

  /** Says what the section relies on. A slot that it has only overwritten counts as read. */
  public ReadSet.Entry entry(Output scratch) {
    Output out = new Output(Long.BYTES * slots.size());
    for (Slot slot : slots) {
      if (isOnlyAddedTo(slot)
          && slot.value instanceof Number sum
          && version.get(slot.number) instanceof Number before) {
        ReadSet.addAddition(out, slot.number, sum.longValue() - before.longValue());
      } else {
        scratch.clear();
        version.write(scratch, slot.number);
        ReadSet.addRead(out, slot.number, scratch.toInput());
      }
    }
    return new ReadSet.Entry(handle.id(), stamp, !isWhole && isWritten(), out.toInput());
  }

  /** Each addition is one read and one write. With no others, nothing else has seen the value. */
  private boolean isOnlyAddedTo(Slot slot) {
    if (slot.additions != slot.reads
        || slot.additions != slot.writes
        || version.width() != Body.VALUES) {
      return false;
    }
    Object before = version.get(slot.number);
    return (before instanceof Integer && slot.value instanceof Integer)
        || (before instanceof Long && slot.value instanceof Long);
  }
}
