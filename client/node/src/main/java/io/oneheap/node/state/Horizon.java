package io.oneheap.node.state;

/**
 * The changes that came before a read, or before a lock was taken.
 *
 * @param time all that this node had heard of by this count of changes
 * @param batches also these, which were not yet saved
 */
public record Horizon(long time, Dependencies batches) {
  public static final Horizon NONE = new Horizon(0, Dependencies.NONE);

  public boolean covers(Change change) {
    return change.time() <= time || (change.batch() != null && batches.contains(change.batch()));
  }
}
