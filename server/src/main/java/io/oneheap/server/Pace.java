package io.oneheap.server;

/** Decides when the next cycle of garbage collection starts. */
final class Pace {
  private static final long LEAST_GROWTH_BYTES = 8 << 20;
  private static final long LEAST_GAIN_BYTES = 1 << 20;
  private static final int IDLE_SLOWDOWN = 10;
  private static final int HURRY = 4;

  /** A node needs this many cycles to hear of garbage, and for its JVM to let go of it. */
  private static final int CYCLES_TO_LET_GO = 4;

  private final GarbageSettings settings;
  private final long capacityBytes;
  private long restedNanos;
  private long workNanos;
  private long stampAtStart = -1;
  private long bytesAtEnd;
  private long heldBytes;

  /** The cycles in a row that found much to be held by nodes alone, and freed little. */
  private int fruitless;

  Pace(GarbageSettings settings, long capacityBytes, long usedBytes) {
    this.settings = settings;
    this.capacityBytes = capacityBytes;
    this.bytesAtEnd = usedBytes;
  }

  /** Counts a tick of rest, and returns whether that is enough. */
  boolean isDueAfter(long elapsedNanos, long usedBytes, long stamp) {
    restedNanos += elapsedNanos;
    long growthBytes =
        Math.min(Math.max(LEAST_GROWTH_BYTES, bytesAtEnd / 2), (capacityBytes - bytesAtEnd) / 2);
    return restedNanos >= restNanos(usedBytes, stamp)
        || (growthBytes > 0 && usedBytes - bytesAtEnd >= growthBytes);
  }

  private long restNanos(long usedBytes, long stamp) {
    long hurried = settings.restNanos() / HURRY + workNanos;
    long usual = settings.restNanos() + settings.restPerWork() * workNanos;
    if (isNearlyFull(usedBytes)) {
      return Math.min(usual, hurried);
    } else if (isMuchHeld() && fruitless <= CYCLES_TO_LET_GO) {
      return Math.min(usual, hurried);
    }
    return stamp == stampAtStart && heldBytes == 0 ? IDLE_SLOWDOWN * usual : usual;
  }

  void began(long stamp) {
    stampAtStart = stamp;
    workNanos = 0;
  }

  /** Counts a tick's worth of work. Waiting for a node or the log is none. */
  void worked() {
    workNanos += ServerCore.TICK_NANOS;
  }

  void ended(long usedBytes, long freedBytes, long stillHeldBytes) {
    restedNanos = 0;
    bytesAtEnd = usedBytes;
    heldBytes = stillHeldBytes;
    fruitless = isMuchHeld() && HURRY * freedBytes < heldBytes ? fruitless + 1 : 0;
  }

  /** Returns what to tell nodes they could free. It asks ever less often for what they keep. */
  long gainBytes(long usedBytes) {
    if (isNearlyFull(usedBytes) && heldBytes > 0) {
      return Long.MAX_VALUE;
    }
    boolean asks = fruitless <= CYCLES_TO_LET_GO || Integer.bitCount(fruitless) == 1;
    return isMuchHeld() && asks ? heldBytes : 0;
  }

  boolean isNearlyFull(long usedBytes) {
    return usedBytes >= capacityBytes - capacityBytes / 8;
  }

  private boolean isMuchHeld() {
    return heldBytes >= Math.max(LEAST_GAIN_BYTES, bytesAtEnd / 4);
  }
}
