package io.oneheap.stripe.settings;

import io.oneheap.protocol.Limits;

/**
 * How hard the active works at collecting garbage.
 *
 * @param stepsPerTick the lookups of an id in one tick, when the stripe is idle
 * @param restNanos the time between cycles when nothing presses, before {@code restPerWork}
 * @param restPerWork the further rest, as a multiple of the time that the last cycle was at work
 * @param graceNanos how long an expired node has to rejoin and report what it still holds
 * @param momentNanos how long garbage stays readable, for moments from before it became garbage
 */
public record GarbageSettings(
    int stepsPerTick, long restNanos, int restPerWork, long graceNanos, long momentNanos) {
  public static final GarbageSettings DEFAULTS =
      new GarbageSettings(
          Limits.IDS_PER_MESSAGE, 2_000_000_000L, 20, 30_000_000_000L, 5_000_000_000L);

  /** Takes about 0.1 ms, which is the longest that a request should wait for the collector. */
  private static final int SLICE_STEPS = 512;

  public GarbageSettings {
    if (stepsPerTick < 1 || stepsPerTick > Limits.IDS_PER_MESSAGE) {
      throw new IllegalArgumentException("A tick has 1 to " + Limits.IDS_PER_MESSAGE + " steps.");
    }
  }

  /** Returns the steps that are done at a stretch, and the ids in one record or message. */
  public int stepsPerSlice() {
    return Math.min(stepsPerTick, SLICE_STEPS);
  }

  public int slicesPerTick() {
    return stepsPerTick / stepsPerSlice();
  }
}
