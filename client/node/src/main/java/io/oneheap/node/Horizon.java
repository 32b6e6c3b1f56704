package io.oneheap.node;

import org.jspecify.annotations.Nullable;

/**
 * Changes that a strand is sure to have seen.
 *
 * @param time all that this node had heard of by this count of changes
 * @param batches also these, which it saw before they were saved
 * @param more also all that this covers
 */
record Horizon(long time, Dependencies batches, @Nullable Horizon more) {
  static final Horizon NONE = new Horizon(0, Dependencies.NONE, null);

  boolean covers(Change change) {
    for (Horizon part = this; part != null; part = part.more) {
      if (change.time() <= part.time
          || (change.batch() != null && part.batches.contains(change.batch()))) {
        return true;
      }
    }
    return false;
  }
}
