package io.oneheap.node.object;

import org.jspecify.annotations.Nullable;

/**
 * A change to an object.
 *
 * @param time when this node heard of it
 * @param batch null unless this node is known to have made it, or has inherited it
 * @param afterStamp with no batch, a stamp that the change came after
 */
public record Change(long time, @Nullable Batch batch, long afterStamp) {
  public Change(long time, Batch batch) {
    this(time, batch, 0);
  }

  /** Returns whether another node may have made it. */
  public boolean isElsewhere() {
    return batch == null || batch.isInherited();
  }
}
