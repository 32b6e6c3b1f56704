package io.oneheap.node.object;

import io.oneheap.node.object.Step.Splice;
import io.oneheap.node.object.Step.Write;
import io.oneheap.protocol.Body;
import io.oneheap.protocol.Changes;
import io.oneheap.protocol.OutOfLine;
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
import org.jspecify.annotations.Nullable;

/**
 * One thread's steps on one object: first its draft, then part of a batch. It keeps the steps, not
 * just their result, so that it can be laid over a newer version.
 *
 * <p>Over a copy that changes in place it has no result, and each write keeps only the value that
 * it replaces. No version is built until one is {@linkplain #over asked for}.
 */
@OutOfLine
public final class Edit {
  /** Up to this many steps are searched one by one. */
  private static final int FEW_STEPS = 8;

  /** Room for the old values of a few numbers. */
  private static final int SEEN_BYTES = 40;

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
    final SlotSource base;
    final @Nullable Slots result;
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

  // While it is one of an object's Overlays: its batch, and the next edit of that object.
  @Nullable Batch batch;
  @Nullable Edit newer;

  private @Nullable Undo undo;

  private final List<Step> steps = new ArrayList<>(4);
  private int firstSinceSplice;
  private @Nullable Int2ObjectOpenHashMap<Write> writesSinceSplice;

  // The last result, if the base is a version.
  private SlotSource base;
  private @Nullable Slots result;

  /** The last version that the steps were found to suit. */
  private SlotSource suited;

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
  public Edit(SlotSource base, Scope scope) {
    this.base = base;
    this.result = base instanceof Slots version ? version : null;
    this.suited = base;
    this.scope = scope;
  }

  /** Says what the steps that follow are based on. Only sets of fields may rest on no version. */
  public void basedOn(SlotSource source, @Nullable HeldLock held) {
    if (source instanceof Slots version) {
      over(version);
    } else {
      base = source;
      result = null;
    }
    locks = held;
  }

  public boolean isEmpty() {
    return steps.isEmpty();
  }

  /** Returns whether a collection's slots may have moved beneath the steps. */
  public boolean mayNotSuit(SlotSource version) {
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
    Arrays.setAll(slots, this::slotOfStep);
    return slots;
  }

  /** Returns a bit for each slot that an edit sets, or 0 if it resizes or sets any past 63. */
  public long lowSlots() {
    long slots = 0;
    for (int i = 0; !isResizing() && highestWritten < Long.SIZE && i < steps.size(); i++) {
      slots |= 1L << slotOfStep(i);
    }
    return slots;
  }

  /** This and {@link #valueOfStep} are for an edit that does not resize. */
  int slotOfStep(int index) {
    return ((Write) steps.get(index)).slot;
  }

  @Nullable Object valueOfStep(int index) {
    return ((Write) steps.get(index)).value;
  }

  /** Returns a {@linkplain SlotSource#boxed boxed} slot of such an edit over a copy. */
  public @Nullable Object boxedOver(SlotSource copy, int slot) {
    Write write = earlierWrite(slot);
    return write == null ? copy.boxed(slot) : copy.asStored(write.value);
  }

  /** Returns whether a copy is sure to have all that the steps rely on. */
  public boolean restsOn(SlotSource copy) {
    boolean same = resizeBasis == null || resizeBasis.version == copy;
    for (int i = 0; same && i < steps.size() && steps.get(i) instanceof Write write; i++) {
      same =
          (write.base == copy && copy instanceof Slots)
              || (scope == Scope.FIELDS && Objects.equals(write.seen(), copy.boxed(write.slot)));
    }
    return same;
  }

  /** Returns whether this may change a slot, {@link #ANY_SLOT} or the {@link #SHAPE}. */
  public boolean changes(int slot) {
    return slot == ANY_SLOT ? !isEmpty() : isResizing() || earlierWrite(slot) != null;
  }

  /** Puts all that the steps rely on to the finder, until it finds something. */
  public @Nullable Conflict findConflict(Finder finder) {
    Conflict found = resizeBasis == null ? null : finder.find(ANY_SLOT, resizeBasis);
    for (int i = 0; found == null && i < steps.size() && steps.get(i) instanceof Write write; i++) {
      found = finder.find(write.slot, write.basis());
      if (found == null && scope == Scope.ENTRIES && write.slot > 0) {
        found = finder.find(write.slot - 1, write.basis());
      }
    }
    return found;
  }

  /** Says what the steps were based on. There must be some. */
  public Base base(long id, long stamp) {
    if (isResizing()) {
      return new Base(id, stamp, Scope.WHOLE, 0);
    }
    Output seen = new Output(SEEN_BYTES);
    if (scope != Scope.FIELDS) {
      seen.writeVar(((Write) steps.get(0)).base.length());
    }
    long low = scope == Scope.ENTRIES ? 0 : lowSlots(); // These need no sorting.
    for (long left = low; left != 0; left &= left - 1) {
      writeSeen(seen, Long.numberOfTrailingZeros(left));
    }
    if (low == 0) {
      for (int slot : scope.slotsBehind(slots())) {
        writeSeen(seen, slot);
      }
    }
    return new Base(id, stamp, scope, Premises.digest(seen));
  }

  private void writeSeen(Output out, int slot) {
    Write found = earlierWrite(slot);
    Write write = Objects.requireNonNull(found == null ? earlierWrite(slot + 1) : found);
    if (write.base instanceof Slots version) {
      version.write(out, slot);
    } else if (write.base.width() != Body.VALUES) {
      PackedLeaves.write(out, write.base.width(), Boxes.bitsOf(write.seen));
    } else {
      Values.write(out, write.seen);
    }
  }

  /** Returns the version that the steps were last laid over. */
  public Slots beneath() {
    return (Slots) base;
  }

  /** Returns what they made of that. */
  public Slots result() {
    return Objects.requireNonNull(result);
  }

  /** Returns the length of the last result. */
  public int length() {
    return result == null ? base.length() : result.length();
  }

  /** Returns a copy, in which the same steps can be undone. */
  public Edit copy() {
    Edit copy = new Edit(base, scope);
    copy.undo = undo == null ? null : new Undo(undo);
    copy.resizeBasis = resizeBasis;
    for (Step step : steps) {
      if (step instanceof Write write) {
        Write same = copy.add(new Write(write.slot, write.base, write.seen, write.locks));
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
      Slots next = version;
      for (int i = 0; i < steps.size(); i++) {
        next = steps.get(i).applyTo(next);
      }
      base = version;
      result = next;
    }
    return result();
  }

  /** Writing a slot again replaces the earlier write, so a loop ships only its last value. */
  public void set(int slot, @Nullable Object value) {
    Write write = earlierWrite(slot);
    if (write == null) {
      write = add(new Write(slot, base, result == null ? base.boxed(slot) : null, locks));
    }
    if (scope != Scope.FIELDS && slot >= length()) {
      resize();
    }
    remember(write);
    write.value = value;
    if (result != null) {
      result = write.applyTo(result);
    }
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
    result = splice.applyTo(result());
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

  /** Returns the slot that a step sets, or {@link #SHAPE} if it resizes. */
  public int slotOrShapeOfStep(int index) {
    return steps.get(index) instanceof Write write
            && (scope == Scope.FIELDS || write.slot < write.base.length())
        ? write.slot
        : SHAPE;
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
      resizeBasis = new Basis(beneath(), locks);
    }
  }

  /** Shows an action each object that the steps store. */
  public void forEachStored(Consumer<Handle> action) {
    for (int i = 0; i < steps.size(); i++) {
      if (steps.get(i) instanceof Write write && write.value instanceof Handle stored) {
        action.accept(stored);
      }
    }
  }

  /** Encodes the steps, and shows {@code stored} each value that they store. */
  public void write(Output out, Consumer<@Nullable Object> stored) {
    for (int i = 0; i < steps.size(); i++) {
      Step step = steps.get(i);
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
      Int2ObjectOpenHashMap<Write> bySlot = new Int2ObjectOpenHashMap<>();
      for (Step step : steps.subList(firstSinceSplice, steps.size())) {
        bySlot.put(((Write) step).slot, (Write) step);
      }
      writesSinceSplice = bySlot; // Only now, since a reader's stack may overflow.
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
}
