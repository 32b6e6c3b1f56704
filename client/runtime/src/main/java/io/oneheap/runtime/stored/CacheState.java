package io.oneheap.runtime.stored;

import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;

/** A cache's entries, its limits, and which node sweeps it. Its monitor guards the writes. */
public final class CacheState<K, V> {
  private final ConcurrentMap<K, Cached<V>> entries = new ConcurrentHashMap<>();
  private long lifeNanos;
  private long maxEntries;
  private String sweeper = "";
  private long turnEndsNanos;
  private long sweptNanos;
  private boolean isOverfull;

  /** How much harder than at first writers are slowed. A sweeper of 0.2 leaves it alone. */
  private int brakeDoublings;

  public ConcurrentMap<K, Cached<V>> entries() {
    return entries;
  }

  public synchronized void limit(long newLifeNanos, long newMaxEntries) {
    lifeNanos = newLifeNanos;
    maxEntries = newMaxEntries;
  }

  public long lifeNanos() {
    return lifeNanos;
  }

  public long maxEntries() {
    return maxEntries;
  }

  /** Starts or extends a node's turn to sweep, unless another's is running. */
  public synchronized boolean takeTurn(String node, long nowNanos, long untilNanos) {
    if (!sweeper.equals(node) && nowNanos < turnEndsNanos) {
      return false;
    }
    sweeper = node;
    turnEndsNanos = untilNanos;
    return true;
  }

  public long turnEndsNanos() {
    return turnEndsNanos;
  }

  public synchronized void swept(long startNanos) {
    sweptNanos = startNanos;
  }

  public long sweptNanos() {
    return sweptNanos;
  }

  public synchronized void overfull(boolean isSo, int doublings) {
    isOverfull = isSo;
    brakeDoublings = doublings;
  }

  public int brakeDoublings() {
    return brakeDoublings;
  }

  public boolean isOverfull() {
    return isOverfull;
  }
}
