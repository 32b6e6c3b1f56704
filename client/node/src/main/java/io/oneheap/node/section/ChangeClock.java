package io.oneheap.node.section;

/** Counts the changes that this node has heard of, which dates them for the check on conflicts. */
public final class ChangeClock {
  private volatile long now;
  private volatile long stamp;

  /** Any thread may call this. Every copy that it loads afterwards has the changes up to then. */
  public long now() {
    return now;
  }

  /** Moves the time past a change, once no copy lacks it. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the core writes it.
  public void advance() {
    now++;
  }

  /** Returns a recent stamp up to which no good copy lacks a change. Any thread may call this. */
  long stamp() {
    return stamp;
  }

  public void stamp(long through) {
    stamp = through;
  }
}
