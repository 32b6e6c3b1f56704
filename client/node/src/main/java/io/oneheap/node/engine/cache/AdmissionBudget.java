package io.oneheap.node.engine.cache;

/**
 * Says how many uses earn a place in a full cache. Among many objects that are rarely used, some
 * reach any low number by chance. Admitting them gains no hits, and the JVM's collector must move
 * each. So a few uses are enough only while a budget of bytes lasts.
 */
final class AdmissionBudget {
  private static final int FEW_USES = 3;
  static final int MANY_USES = 6;

  /** The budget earns the cache's size in about an hour. */
  private static final long TICKS_PER_CAPACITY = 150_000;

  /** It saves up no more than this share of the cache. */
  private static final long SAVED_SHARE = 64;

  private final long bytesPerTick;
  private final long maxBytes;
  private long bytes;
  private int usesNeeded = FEW_USES;

  AdmissionBudget(long capacityBytes) {
    bytesPerTick = 1 + capacityBytes / TICKS_PER_CAPACITY;
    maxBytes = capacityBytes / SAVED_SHARE;
    bytes = maxBytes;
  }

  /** The answer changes only at a tick, so objects that are used together stay together. */
  int usesNeeded() {
    return usesNeeded;
  }

  boolean isSpent() {
    return usesNeeded == MANY_USES;
  }

  void spend(long admittedBytes) {
    bytes = Math.max(-maxBytes, bytes - admittedBytes);
  }

  void tick() {
    bytes = Math.min(maxBytes, bytes + bytesPerTick);
    usesNeeded = bytes > 0 ? FEW_USES : MANY_USES;
  }
}
