package io.oneheap.node.object;

import io.oneheap.protocol.Mode;

/**
 * Says whether a lock vouches for the copies that it covers. It does while the node has its grant,
 * and nothing that the node cannot see is being written under it.
 *
 * <p>This refers to nothing, so a covered object does not keep its lock's object alive.
 */
public final class Cover {
  /** For an object that has none, and for which the node does not ask again. */
  public static final Cover NONE = new Cover(0);

  private static final long NEVER = Long.MAX_VALUE;

  /** How far the stripe's stream must have come. */
  private volatile long neededStamp = NEVER;

  private final long lock;
  private boolean isGranted;
  private boolean isWritable;
  private boolean isForgotten;
  private int suspensions;
  private long resumedAtStamp;

  Cover(long lock) {
    this.lock = lock;
  }

  /** Returns the id of the lock if the node has its write grant, or else 0. */
  public long writeLock() {
    return isWritable ? lock : 0;
  }

  /** Any thread may ask. {@code through} is how far the lock's stripe has come. */
  public boolean holdsAt(long through) {
    return neededStamp <= through;
  }

  /** Returns whether the node has let go of the lock, so that this will never hold again. */
  public boolean isForgotten() {
    return isForgotten;
  }

  void forget() {
    isForgotten = true;
  }

  void granted(Mode mode) {
    isGranted = mode != Mode.NONE;
    isWritable = mode == Mode.WRITE;
    update();
  }

  void suspend() {
    suspensions++;
    update();
  }

  /** By this stamp, the stripe has invalidated whatever was written meanwhile. */
  void resume(long stamp) {
    suspensions--;
    resumedAtStamp = Math.max(resumedAtStamp, stamp);
    update();
  }

  private void update() {
    neededStamp = isGranted && suspensions == 0 ? resumedAtStamp : NEVER;
  }
}
