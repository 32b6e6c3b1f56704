package io.oneheap.node.object;

/**
 * The changes that came before a read, or before a lock was taken.
 *
 * @param time all that this node had heard of by this count of changes
 * @param batches also these, which were not yet saved
 * @param stamp also other nodes' changes that may lie at or below this. A lock's grant can overtake
 *     the invalidations of another stripe.
 */
public record Horizon(long time, Dependencies batches, long stamp) {
  public static final Horizon NONE = new Horizon(0, Dependencies.NONE);

  public Horizon(long time, Dependencies batches) {
    this(time, batches, 0);
  }

  public boolean covers(Change change) {
    return change.time() <= time
        || (change.batch() == null
            ? change.afterStamp() < stamp
            : batches.contains(change.batch()));
  }
}
