package io.oneheap.node.object;

import org.jspecify.annotations.Nullable;

/**
 * An object's good copy with all of its {@link Overlays} laid over it. Each of those depends on the
 * one before, so a thread that depends on the {@code newest} would read just this.
 */
public record UnsavedVersion(Batch newest, Slots slots) {
  /** Any thread may ask. One that has just come to depend on a doomed batch is told no. */
  public boolean isFor(Dependencies batches) {
    return batches.contains(newest) && newest.failure() == null && !newest.isSpeculation;
  }

  /** Returns what follows this once an edit is published, or null if that does not rest on it. */
  public @Nullable UnsavedVersion plus(Batch batch, Edit edit) {
    return batch.stripe != Batch.SEVERAL && isFor(batch.dependencies) && !edit.mayNotSuit(slots)
        ? new UnsavedVersion(batch, edit.over(slots))
        : null;
  }
}
