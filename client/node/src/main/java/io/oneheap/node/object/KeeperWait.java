package io.oneheap.node.object;

/** A wait for a lock that ends if one thread keeps that for long. The node's mutex guards it. */
public final class KeeperWait {
  public final int seconds;

  /** When the waiter itself has waited that long, on the node's clock for deadlocks. */
  public final long endTime;

  private boolean isOver;

  public KeeperWait(int seconds, long endTime) {
    this.seconds = seconds;
    this.endTime = endTime;
  }

  public void noteKept() {
    isOver = true;
  }

  /** Tells, once for each time that it was noted, that the lock has been kept for long enough. */
  public boolean takeIsOver() {
    boolean was = isOver;
    isOver = false;
    return was;
  }
}
