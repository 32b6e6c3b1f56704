package io.oneheap.node.object;

import io.oneheap.protocol.OutOfLine;
import io.oneheap.protocol.Premises.Scope;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The part of a {@link Handle} that has the object's copy, and this node's unsaved changes. */
public abstract class CopyFields extends LockFreeFields {
  public Creation creation;

  /** Whether this node has saved the creation. */
  public boolean isMadeHere;

  /** The last batch that carried the creation, until that batch's result is known. */
  public @Nullable Batch carrier;

  /** The version of {@link #stamp} or, until the creation is saved, the first image. */
  private @Nullable Slots copy;

  /** If set, this has the copy's numbers, and {@link #copy} is an earlier version. */
  private @Nullable MutableCopy mutable;

  /** Whether readers want whole versions, which a mutable copy would have to build for them. */
  public boolean isReadWhole;

  public long stamp;

  /** Once the copy is no longer followed, the latest moment that it is known to suit. */
  public long goodThrough;

  /** Whether the stripe will invalidate {@link #copy} when it changes, on this connection. */
  public boolean followed;

  /** Whether the stripe has been told that a thread sleeps until the followed copy changes. */
  public boolean awaited;

  /** Whether the object has been seen to change, which makes it worth bringing with a grant. */
  public boolean changes;

  /** How much of the object a write to one slot relies on. */
  public Scope scope = Scope.FIELDS;

  /** Whether this node has unacknowledged edits of the object. */
  public boolean hasOverlays;

  CopyFields(long id, Creation creation) {
    super(id);
    this.creation = creation;
  }

  /** Says how much of a collection a write to one slot relies on. Call it before any write. */
  public void scope(Scope reliedOn) {
    scope = reliedOn;
  }

  /** Returns the copy, good or not. */
  public @Nullable Slots copy() {
    return mutable != null ? mutable.version() : copy;
  }

  /** Replaces the copy, and closes the handle if that is a change. */
  public void copy(@Nullable Slots version) {
    if (version != copy || mutable != null) {
      closeForGood();
      mutable = null;
      copy = version;
    }
  }

  /**
   * Does {@link #copy(Slots)} in place, if only numbers change. Raise {@link #since} first. Returns
   * whether it did.
   */
  @OutOfLine
  public boolean copyInPlace(Slots version, RecentVersions recent) {
    if (copy == null
        || version == copy
        || (copy.isEncoded() && !differInPrimitives(copy, version))) {
      return false;
    }
    Slots base = copy.unboxed(fields.primitives());
    if (!MutableCopy.suits(base) || !MutableCopy.differInNumbers(base, version)) {
      return false;
    }
    close();
    if (mutable == null) {
      copy = base;
      mutable = new MutableCopy(base, recent);
    }
    mutable.become(version);
    return true;
  }

  /** Decoding once costs the JVM's collector less than new bytes for each change would. */
  private boolean differInPrimitives(Slots before, Slots after) {
    long primitives = fields.primitives();
    boolean differ =
        primitives != 0 && after.length == before.length && after.width == before.width;
    for (int slot = 0; differ && slot < before.length; slot++) {
      differ = (primitives >>> slot & 1) != 0 || before.isSameAt(slot, after);
    }
    return differ && !before.isSame(after);
  }

  /** Returns whether the copy changes in place, and an edit sets only its numbers. */
  public boolean mayTakeInPlace(Edit edit) {
    return mutable != null && !isReadWhole && mutable.mayTake(edit);
  }

  /**
   * Applies such an edit, and builds no version. Close the handle and raise {@link #since} first.
   */
  public void takeInPlace(Edit edit) {
    Objects.requireNonNull(mutable).take(edit);
  }

  public boolean isMutable() {
    return mutable != null;
  }

  /** Returns the copy, good or not, in the form in which it is kept. */
  public @Nullable SlotSource source() {
    return mutable != null ? mutable : copy;
  }

  public boolean hasCopy() {
    return copy != null;
  }

  /** Returns the copy for a look at its length or references. Its numbers may be older. */
  public @Nullable Slots shape() {
    return copy;
  }

  public boolean hasGoodCopy() {
    return copy != null && (followed || creation != Creation.SAVED);
  }

  /** Returns the copy if it is known to lack no change that this node has heard of. */
  public @Nullable Slots goodCopy() {
    return hasGoodCopy() ? copy() : null;
  }
}
