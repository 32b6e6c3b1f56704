package io.oneheap.node;

import io.oneheap.protocol.Changes;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Values;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One thread's steps on one object: first its draft, then part of a batch. It keeps the steps, not
 * just their result, so that it can be laid over a newer version.
 */
final class Edit {
  /** Up to this many steps are searched one by one. */
  private static final int FEW_STEPS = 8;

  private final List<Step> steps = new ArrayList<>(4);
  private int firstSinceSplice;
  private @Nullable Int2ObjectOpenHashMap<Write> writesSinceSplice;

  // The last result, and the version beneath it.
  private Slots base;
  private Slots result;

  Edit(Slots base) {
    this.base = base;
    this.result = base;
  }

  /** Returns the length of the last result. */
  int length() {
    return result.length();
  }

  Edit copy() {
    Edit copy = new Edit(base);
    for (Step step : steps) {
      if (step instanceof Write write) {
        copy.set(write.slot, write.value);
      } else if (step instanceof Splice splice) {
        copy.splice(splice.index, splice.removed, splice.inserted);
      }
    }
    return copy;
  }

  Slots over(Slots version) {
    if (version != base) {
      base = version;
      result = version;
      for (Step step : steps) {
        result = step.applyTo(result);
      }
    }
    return result;
  }

  /** Writing a slot again replaces the earlier write, so a loop ships only its last value. */
  void set(int slot, @Nullable Object value) {
    Write write = earlierWrite(slot);
    if (write == null) {
      write = new Write(slot);
      steps.add(write);
      if (writesSinceSplice != null) {
        writesSinceSplice.put(slot, write);
      }
    }
    write.value = value;
    result = write.applyTo(result);
  }

  void splice(int index, int removed, int inserted) {
    Splice splice = new Splice(index, removed, inserted);
    steps.add(splice);
    firstSinceSplice = steps.size();
    writesSinceSplice = null;
    result = splice.applyTo(result);
  }

  /** Encodes the steps, and shows {@code stored} each value that they store. */
  void write(Output out, Consumer<@Nullable Object> stored) {
    for (Step step : steps) {
      if (step instanceof Write write) {
        stored.accept(write.value);
        Changes.set(out, write.slot);
        Values.write(out, write.value);
      } else if (step instanceof Splice splice) {
        Changes.splice(out, splice.index, splice.removed, splice.inserted);
      }
    }
  }

  private @Nullable Write earlierWrite(int slot) {
    if (writesSinceSplice == null && steps.size() - firstSinceSplice > FEW_STEPS) {
      writesSinceSplice = new Int2ObjectOpenHashMap<>();
      for (Step step : steps.subList(firstSinceSplice, steps.size())) {
        writesSinceSplice.put(((Write) step).slot, (Write) step);
      }
    }
    if (writesSinceSplice != null) {
      return writesSinceSplice.get(slot);
    }
    for (int i = firstSinceSplice; i < steps.size(); i++) {
      if (steps.get(i) instanceof Write write && write.slot == slot) {
        return write;
      }
    }
    return null;
  }

  private sealed interface Step {
    Slots applyTo(Slots slots);
  }

  private static final class Write implements Step {
    final int slot;
    @Nullable Object value;

    Write(int slot) {
      this.slot = slot;
    }

    @Override
    public Slots applyTo(Slots slots) {
      return slots.with(slot, value);
    }
  }

  private record Splice(int index, int removed, int inserted) implements Step {
    @Override
    public Slots applyTo(Slots slots) {
      return slots.splice(index, removed, inserted);
    }
  }
}
