package io.oneheap.stripe.garbage;

import io.oneheap.stripe.settings.GarbageSettings;
import io.oneheap.stripe.settings.ServerSettings;
import java.util.function.BooleanSupplier;

/** Decides when the next cycle of garbage collection starts, and how fast it goes. */
final class CollectorPace {
  private static final long LEAST_GROWTH_BYTES = 8 << 20;
  private static final long LEAST_GAIN_BYTES = 1 << 20;
  private static final int IDLE_SLOWDOWN = 10;
  private static final int HURRY = 4;
  private static final int MAX_SPEED_UP = 3;

  /**
   * A rest and a cycle may each take this share of the room. What nodes have used outlasts two or
   * three of both, so a store levels off with about half of its room free.
   */
  private static final int ROOM_SHARE = 8;

  /** 20,000 a second. Callers would feel a collector that hurried on such a stripe. */
  private static final int BUSY_BATCHES_PER_TICK = 100;

  /** A node needs this many cycles to hear of garbage, and for its JVM to let go of it. */
  private static final int CYCLES_TO_LET_GO = 4;

  /** A cycle that has followed this many links one by one has met a long chain. */
  private static final int LONG_CHAIN_LINKS = 256;

  /** The first may have begun before the garbage was made. */
  private static final int MAX_VAIN_SHORT_CUTS = 2;

  private final GarbageSettings settings;
  private final long capacityBytes;
  private final BooleanSupplier isAwaited;
  private long restedNanos;
  private long workNanos;
  private long batchesAtLastTick;
  private long lastStamp;
  private long stampAtStart;

  /** How much longer a moment from before the last batch must be served. */
  private long momentsLeftNanos;

  /** The same, for the last batch before this cycle began. */
  private long waitLeftNanos;

  /** The size of the store at which this cycle waits for moments no longer. */
  private long waitsUpToBytes;

  private long bytesAtStart;
  private long grownBytes;
  private long bytesAtEnd;
  private long heldBytes;

  /**
   * What the store had grown beyond its plan as this view began, since earlier cycles were lost.
   */
  private long overdueBytes;

  /** Until this has passed, a new view has callers to catch up with first. */
  private long settlingNanos;

  private long heldUpNanos;
  private long links;
  private boolean isCutShort;

  /** The cycles in a row that were cut short, and freed little. */
  private int vainShortCuts;

  /** The cycles in a row that found much to be held by nodes alone, and freed little. */
  private int fruitless;

  /** What was held when those began. */
  private long heldInVainBytes;

  /** Whether a cycle has begun since one last ended. One that replaces it takes over its pace. */
  private boolean isUnfinished;

  /** A view's first cycle hurries if it can, or frequent failovers could abandon every one. */
  private boolean hasEndedOne;

  /** While {@code isAwaited}, an operator waits for the garbage to go. */
  CollectorPace(
      GarbageSettings settings, long capacityBytes, long usedBytes, BooleanSupplier isAwaited) {
    this.isAwaited = isAwaited;
    this.settings = settings;
    this.capacityBytes = capacityBytes;
    this.bytesAtStart = usedBytes;
    this.bytesAtEnd = usedBytes;
  }

  /** Has a new view go on from where the stripe's last cycle left the store. */
  void takeOver(long bytesAfterFreeing) {
    bytesAtEnd = Math.min(bytesAtStart, bytesAfterFreeing);
    overdueBytes = Math.max(0, bytesAtStart - bytesAtEnd - plannedGrowthBytes());
    settlingNanos = settings.restNanos();
  }

  void tick(long elapsedNanos, long stamp) {
    settlingNanos = Math.max(0, settlingNanos - elapsedNanos);
    momentsLeftNanos =
        stamp == lastStamp ? momentsLeftNanos - elapsedNanos : settings.momentNanos();
    lastStamp = stamp;
    waitLeftNanos -= elapsedNanos;
  }

  /** Returns whether a moment that was read is from before this cycle, which then waits afresh. */
  boolean readsOldMoment(long stamp) {
    boolean isOld = stamp < stampAtStart;
    waitLeftNanos = isOld ? settings.momentNanos() : waitLeftNanos;
    return isOld;
  }

  long stampAtStart() {
    return stampAtStart;
  }

  /**
   * Returns whether a moment may still reach what this cycle has left unmarked. Room comes first.
   */
  boolean awaitsMoments(long usedBytes) {
    return waitLeftNanos > 0 && !isNearlyFull(usedBytes) && usedBytes < waitsUpToBytes;
  }

  /** Counts a tick of rest, and returns whether that is enough. */
  boolean isDueAfter(long elapsedNanos, long usedBytes, boolean graphChanged) {
    restedNanos += elapsedNanos;
    long growthBytes = plannedGrowthBytes();
    return isUnfinished
        || restedNanos >= restNanos(usedBytes, graphChanged)
        || (growthBytes > 0 && usedBytes - bytesAtEnd >= growthBytes);
  }

  /** Returns the growth that starts a cycle, and that brings one to full speed. */
  private long plannedGrowthBytes() {
    long share = Math.max(LEAST_GROWTH_BYTES, (capacityBytes - bytesAtEnd) / ROOM_SHARE);
    return Math.min(share, allowedGrowthBytes());
  }

  /** Returns the growth in one cycle that leaves the store short of room. */
  private long allowedGrowthBytes() {
    return allowedGrowthFrom(bytesAtEnd);
  }

  private long allowedGrowthFrom(long usedBytes) {
    return Math.min(Math.max(LEAST_GROWTH_BYTES, usedBytes / 2), (capacityBytes - usedBytes) / 2);
  }

  private long restNanos(long usedBytes, boolean graphChanged) {
    long usual = settings.restNanos() + settings.restPerWork() * workNanos;
    if (isPressed(usedBytes)) {
      return Math.min(usual, settings.restNanos() / HURRY + workNanos);
    }
    return graphChanged || heldBytes > 0 ? usual : IDLE_SLOWDOWN * usual;
  }

  private boolean isPressed(long usedBytes) {
    return isAwaited.getAsBoolean()
        || isNearlyFull(usedBytes)
        || (isMuchHeld() && fruitless <= CYCLES_TO_LET_GO);
  }

  void began(long usedBytes, long stamp) {
    tick(0, stamp);
    waitLeftNanos = momentsLeftNanos;
    // What came before, in a move or while no cycle could end, is not the moments' doing.
    waitsUpToBytes = usedBytes + allowedGrowthFrom(usedBytes);
    stampAtStart = lastStamp;
    bytesAtStart = isUnfinished ? bytesAtStart : usedBytes;
    grownBytes = Math.max(isUnfinished ? grownBytes : 0, usedBytes - bytesAtStart);
    workNanos = 0;
    isUnfinished = true;
    heldUpNanos = 0;
    links = 0;
    isCutShort = false;
  }

  /**
   * Returns whether an interrupted cycle's marks would keep more garbage than there is room for.
   */
  boolean hasOutgrownMarks() {
    return grownBytes >= allowedGrowthBytes();
  }

  /**
   * Counts a link of a chain across stripes. Returns true, once in a cycle, if the store has no
   * room to wait for the chain's end. If that has not helped lately, the cycle waits until a
   * quarter of its room is gone, and in a full store to the end.
   */
  boolean cutsShortAfterLink(long usedBytes) {
    boolean cuts = ++links >= LONG_CHAIN_LINKS && !isCutShort && isShortOfRoom(usedBytes);
    isCutShort |= cuts;
    return cuts;
  }

  private boolean isShortOfRoom(long usedBytes) {
    return vainShortCuts < MAX_VAIN_SHORT_CUTS
        ? isNearlyFull(usedBytes) || 2 * grownBytes >= allowedGrowthBytes()
        : grownBytes >= Math.max(LEAST_GAIN_BYTES, (capacityBytes - bytesAtStart) / 4);
  }

  /** The cycle that has just begun goes on from one that ended the moments before this stamp. */
  void resumed(long firstMoment) {
    stampAtStart = firstMoment;
    waitLeftNanos = 0;
  }

  /**
   * Counts a tick in which the cycle waits only for expired nodes, and returns whether to begin
   * another instead. This one could not free what the live nodes have just been told to let go of,
   * and if a node keeps dying, each cycle lasts a whole grace.
   */
  boolean startsOverAfter(long elapsedNanos, long usedBytes, long nowHeldBytes) {
    heldUpNanos += elapsedNanos;
    return heldUpNanos >= settings.restNanos() / HURRY
        && fruitless < CYCLES_TO_LET_GO
        && isMuch(nowHeldBytes, usedBytes);
  }

  /**
   * Returns how many slices of work the next tick may have. A busy stripe gets one, and more as its
   * store grows during the cycle, so the collector goes only as fast as the program makes it.
   */
  int slices(long usedBytes, long batchCount) {
    long usual = settings.slicesPerTick();
    long batches = batchCount - batchesAtLastTick;
    boolean hurries = batches == 0 || (!hasEndedOne && batches < BUSY_BATCHES_PER_TICK);
    batchesAtLastTick = batchCount;
    grownBytes = Math.max(grownBytes, usedBytes - bytesAtStart);
    long lateBytes = grownBytes + (settlingNanos > 0 ? 0 : overdueBytes);
    long forGrowth = MAX_SPEED_UP * usual * lateBytes / Math.max(1, plannedGrowthBytes());
    long least = hurries || isPressed(usedBytes) ? usual : 1;
    return (int) Math.min(MAX_SPEED_UP * usual, least + forGrowth);
  }

  /** Counts a slice of work, at the time that it would take on an idle stripe. */
  void worked() {
    workNanos += ServerSettings.TICK_NANOS / settings.slicesPerTick();
  }

  void ended(long usedBytes, long freedBytes, long stillHeldBytes) {
    hasEndedOne = true;
    isUnfinished = false;
    overdueBytes = 0;
    boolean isVain = isCutShort && freedBytes < Math.max(LEAST_GAIN_BYTES, grownBytes / 2);
    vainShortCuts = isVain && vainShortCuts < MAX_VAIN_SHORT_CUTS ? vainShortCuts + 1 : 0;
    restedNanos = 0;
    bytesAtEnd = usedBytes;
    heldBytes = stillHeldBytes;
    heldInVainBytes = fruitless == 0 ? heldBytes : heldInVainBytes;
    boolean isKept = HURRY * freedBytes < heldBytes && heldBytes < HURRY * heldInVainBytes;
    fruitless = isWorthAsking() && isKept ? fruitless + 1 : 0;
  }

  /** Returns what to tell nodes they could free. It asks ever less often for what they keep. */
  long gainBytes(long usedBytes) {
    if (isAwaited.getAsBoolean() || (isNearlyFull(usedBytes) && heldBytes > 0)) {
      return Long.MAX_VALUE;
    }
    boolean asks = fruitless <= CYCLES_TO_LET_GO || Integer.bitCount(fruitless) == 1;
    return isWorthAsking() && asks ? heldBytes : 0;
  }

  /** Nodes are asked long before the store is full, so that they can take their time. */
  private boolean isWorthAsking() {
    return isMuchHeld() || heldBytes >= Math.max(LEAST_GROWTH_BYTES, plannedGrowthBytes());
  }

  private boolean isNearlyFull(long usedBytes) {
    return usedBytes >= capacityBytes - capacityBytes / 8;
  }

  private boolean isMuchHeld() {
    return isMuch(heldBytes, bytesAtEnd);
  }

  private static boolean isMuch(long bytes, long usedBytes) {
    return bytes >= Math.max(LEAST_GAIN_BYTES, usedBytes / 4);
  }
}
