package io.oneheap.spring.stored;

/** Until when, by the sessions' clock, some node has a request that a busy lock holds up. */
public final class StoredRush {
  private volatile long untilMillis = Long.MIN_VALUE;

  public boolean lastsUntil(long millis) {
    return millis <= untilMillis;
  }

  /** Nodes may overwrite each other, since they all write about the same. */
  public void extendTo(long millis) {
    untilMillis = millis;
  }
}
