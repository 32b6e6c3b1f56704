package io.oneheap.node;

import io.oneheap.protocol.Premises.Scope;
import org.jspecify.annotations.Nullable;

/** The part of a {@link Handle} that has the object's copy, and this node's unsaved changes. */
public abstract class CopyFields extends LockFreeFields {
  Creation creation;

  /** The last batch that carried the creation, until that batch's result is known. */
  @Nullable Batch carrier;

  /** The version of {@link #stamp} or, until the creation is saved, the first image. */
  @Nullable Slots copy;

  long stamp;

  /** Once the copy is no longer followed, the latest moment that it is known to suit. */
  long goodThrough;

  /** Whether the stripe will invalidate {@link #copy} when it changes, on this connection. */
  boolean followed;

  /** Whether the stripe has been told that a thread sleeps until the followed copy changes. */
  boolean awaited;

  /** Whether the object has been seen to change, which makes it worth bringing with a grant. */
  boolean changes;

  /** How much of the object a write to one slot relies on. */
  Scope scope = Scope.FIELDS;

  @Nullable Overlays overlays;

  /** How many strands have a draft of the object. */
  int drafts;

  CopyFields(long id, Creation creation) {
    super(id);
    this.creation = creation;
  }

  /** Says how much of a collection a write to one slot relies on. Call it before any write. */
  public void scope(Scope reliedOn) {
    scope = reliedOn;
  }

  /** Returns the copy if it is known to lack no change that this node has heard of. */
  @Nullable Slots goodCopy() {
    return followed || creation != Creation.SAVED ? copy : null;
  }
}
