package io.oneheap.node.state;

import org.jspecify.annotations.Nullable;

/**
 * Changes that a strand is sure to have seen.
 *
 * @param time all that this node had heard of by this count of changes
 * @param batches also these, which it saw before they were saved
 * @param more also all that this covers
 */
public record Horizon(long time, Dependencies batches, @Nullable Horizon more) {
  public static final Horizon NONE = new Horizon(0, Dependencies.NONE, null);

  public boolean covers(Change change) {
    for (Horizon part = this; part != null; part = part.more) {
      if (change.time() <= part.time
          || (change.batch() != null && part.batches.contains(change.batch()))) {
        return true;
      }
    }
    return false;
  }
}
