package io.oneheap.node.object;

import io.oneheap.protocol.Changes;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Premises;
import io.oneheap.protocol.Premises.Base;
import io.oneheap.protocol.Premises.Scope;
import io.oneheap.protocol.Values;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One thread's steps on one object: first its draft, then part of a batch. It keeps the steps, not
 * just their result, so that it can be laid over a newer version.
 */
public final class Edit {
  /** Up to this many steps are searched one by one. */
  private static final int FEW_STEPS = 8;

  /** Stands for all of an object's slots. */
  public static final int ANY_SLOT = -1;

  /** Stands for a collection's length, and for which keys it has. */
  public static final int SHAPE = -3;

  /** What a step was based on: the version beneath the draft, and the locks held. */
  public record Basis(Slots version, @Nullable HeldLock locks) {}

  /** Looks for a change to a slot that a step's thread never saw. */
  public interface Finder {
    @Nullable Conflict find(int slot, Basis basis);
  }

  /** The edit as it was, and the writes that have been made or replaced since. */
  private static final class Undo {
    final int steps;
    final int firstSinceSplice;
    final @Nullable Basis resizeBasis;
    final Slots base;
    final Slots result;
    final List<Write> writes = new ArrayList<>(4);
    boolean resized;

    Undo(Edit edit) {
      steps = edit.steps.size();
      firstSinceSplice = edit.firstSinceSplice;
      resizeBasis = edit.resizeBasis;
      base = edit.base;
      result = edit.result;
    }

    /** Copies all but the writes. */
    Undo(Undo other) {
      steps = other.steps;
      firstSinceSplice = other.firstSinceSplice;
      resizeBasis = other.resizeBasis;
      base = other.base;
      result = other.result;
      resized = other.resized;
    }
  }

  private @Nullable Undo undo;

  private final List<Step> steps = new ArrayList<>(4);
  private int firstSinceSplice;
  private @Nullable Int2ObjectOpenHashMap<Write> writesSinceSplice;

  // The last result, and the version beneath it.
  private Slots base;
  private Slots result;

  /** The last version that the steps were found to suit. */
  private Slots suited;

  private final Scope scope;

  // A summary of the written slots, for other threads.
  private long writtenBits;
  private int lowestWritten = Integer.MAX_VALUE;
  private int highestWritten = -1;

  /** The thread's write locks, for the steps that follow. */
  private @Nullable HeldLock locks;

  /** That of the first step that added, removed or moved a slot. */
  private @Nullable Basis resizeBasis;

  /** A set relies on the object as far as {@code scope} says. */
  public Edit(Slots base, Scope scope) {
    this.base = base;
    this.result = base;
    this.suited = base;
    this.scope = scope;
  }

  /** Says what the steps that follow are based on. */
  public void basedOn(Slots version, @Nullable HeldLock held) {
    over(version);
    locks = held;
  }

  public boolean isEmpty() {
    return steps.isEmpty();
  }

  /** Returns whether a collection's slots may have moved beneath the steps. */
  public boolean mayNotSuit(Slots version) {
    return version != suited && scope != Scope.FIELDS;
  }

  public void suits(Slots version) {
    suited = version;
  }

  public boolean isResizing() {
    return resizeBasis != null;
  }

  /** Returns whether a version has all that the steps of a resizing edit were based on. */
  public boolean isResizeOf(Slots version) {
    return Objects.requireNonNull(resizeBasis).version.isSame(version);
  }

  /** Returns the slots that an edit sets, unless it {@link #isResizing}. */
  public int[] slots() {
    int[] slots = new int[steps.size()];
    Arrays.setAll(slots, i -> ((Write) steps.get(i)).slot);
    return slots;
  }

  /** Returns whether this may change a slot, {@link #ANY_SLOT} or the {@link #SHAPE}. */
  public boolean changes(int slot) {
    return slot == ANY_SLOT ? !isEmpty() : isResizing() || earlierWrite(slot) != null;
  }

  /** Puts all that the steps rely on to the finder, until it finds something. */
  public @Nullable Conflict findConflict(Finder finder) {
    Conflict found = resizeBasis == null ? null : finder.find(ANY_SLOT, resizeBasis);
    for (int i = 0; found == null && i < steps.size() && steps.get(i) instanceof Write write; i++) {
      found = finder.find(write.slot, write.basis);
      if (found == null && scope == Scope.ENTRIES && write.slot > 0) {
        found = finder.find(write.slot - 1, write.basis);
      }
    }
    return found;
  }

  /** Says what the steps were based on. There must be some. */
  public Base base(long id, long stamp) {
    if (isResizing()) {
      return new Base(id, stamp, Scope.WHOLE, 0);
    }
    Output seen = new Output();
    if (scope != Scope.FIELDS) {
      seen.writeVar(((Write) steps.get(0)).basis.version.length());
    }
    for (int slot : scope.slotsBehind(slots())) {
      Write write = earlierWrite(slot);
      Objects.requireNonNull(write == null ? earlierWrite(slot + 1) : write)
          .basis
          .version
          .write(seen, slot);
    }
    return new Base(id, stamp, scope, Premises.digest(seen));
  }

  /** Returns the version that the steps were last laid over. */
  public Slots beneath() {
    return base;
  }

  public Slots result() {
    return result;
  }

  /** Returns the length of the last result. */
  public int length() {
    return result.length();
  }

  /** Returns a copy, in which the same steps can be undone. */
  public Edit copy() {
    Edit copy = new Edit(base, scope);
    copy.undo = undo == null ? null : new Undo(undo);
    copy.resizeBasis = resizeBasis;
    for (Step step : steps) {
      if (step instanceof Write write) {
        Write same = copy.add(new Write(write.slot, write.basis));
        if (write.isUndoable) {
          same.value = write.valueBefore;
          copy.remember(same);
        }
        same.value = write.value;
      } else if (step instanceof Splice splice) {
        copy.add(splice);
      }
    }
    copy.result = result;
    copy.locks = locks;
    return copy;
  }

  /** Starts steps that can be undone. Returns false if they have started already. */
  public boolean beginUndoable() {
    boolean begins = undo == null;
    undo = begins ? new Undo(this) : undo;
    return begins;
  }

  public boolean isUndoable() {
    return undo != null;
  }

  /** Returns the slots that those steps set, or just {@link #ANY_SLOT} if they resize. */
  public int[] undoableSlots() {
    Undo since = Objects.requireNonNull(undo);
    int[] slots = new int[since.resized ? 1 : since.writes.size()];
    Arrays.setAll(slots, i -> since.resized ? ANY_SLOT : since.writes.get(i).slot);
    return slots;
  }

  public void keepUndoable() {
    if (undo != null) {
      undo.writes.forEach(write -> write.isUndoable = false);
      undo = null;
    }
  }

  public void undo() {
    Undo to = Objects.requireNonNull(undo);
    to.writes.forEach(write -> write.value = write.valueBefore);
    steps.subList(to.steps, steps.size()).clear();
    firstSinceSplice = to.firstSinceSplice;
    writesSinceSplice = null;
    resizeBasis = to.resizeBasis;
    base = to.base;
    result = to.result;
  }

  public Slots over(Slots version) {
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
  public void set(int slot, @Nullable Object value) {
    Write write = earlierWrite(slot);
    if (write == null) {
      write = add(new Write(slot, new Basis(base, locks)));
    }
    if (scope != Scope.FIELDS && slot >= result.length()) {
      resize();
    }
    remember(write);
    write.value = value;
    result = write.applyTo(result);
  }

  /** Keeps a write's present value for an undo. */
  private void remember(Write write) {
    if (undo != null && !write.isUndoable) {
      write.isUndoable = true;
      write.valueBefore = write.value;
      undo.writes.add(write);
    }
  }

  public void splice(int index, int removed, int inserted) {
    Splice splice = new Splice(index, removed, inserted);
    add(splice);
    resize();
    result = splice.applyTo(result);
  }

  /** Does {@link #changes} while the edit's own thread may be writing. It may err towards true. */
  public boolean mayChange(int slot) {
    return slot == ANY_SLOT
        || isResizing()
        || (slot >= lowestWritten && slot <= highestWritten && (writtenBits & 1L << slot) != 0);
  }

  public int stepCount() {
    return steps.size();
  }

  /**
   * Returns the slots that the first {@code count} steps set, and {@link #SHAPE} if they resize.
   */
  public IntStream slotsOfFirst(int count) {
    return steps.stream()
        .limit(count)
        .mapToInt(
            step ->
                step instanceof Write write
                        && (scope == Scope.FIELDS || write.slot < write.basis.version.length())
                    ? write.slot
                    : SHAPE);
  }

  private Write add(Write write) {
    writtenBits |= 1L << write.slot;
    lowestWritten = Math.min(lowestWritten, write.slot);
    highestWritten = Math.max(highestWritten, write.slot);
    steps.add(write);
    if (writesSinceSplice != null) {
      writesSinceSplice.put(write.slot, write);
    }
    return write;
  }

  private void add(Splice splice) {
    steps.add(splice);
    firstSinceSplice = steps.size();
    writesSinceSplice = null;
  }

  private void resize() {
    if (undo != null) {
      undo.resized = true;
    }
    if (resizeBasis == null) {
      resizeBasis = new Basis(base, locks);
    }
  }

  /** Encodes the steps, and shows {@code stored} each value that they store. */
  public void write(Output out, Consumer<@Nullable Object> stored) {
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
    @Nullable Object valueBefore;
    boolean isUndoable;

    /** That of the first write to the slot. */
    final Basis basis;

    Write(int slot, Basis basis) {
      this.slot = slot;
      this.basis = basis;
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
