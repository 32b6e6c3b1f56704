package io.oneheap.server;

import io.oneheap.protocol.Limits;

/**
 * How hard the active works at collecting garbage.
 *
 * @param stepsPerTick the lookups of an id in one tick, and the ids in one record or message
 * @param restNanos the time between cycles when nothing presses, before {@code restPerWork}
 * @param restPerWork the further rest, as a multiple of the time that the last cycle was at work
 * @param graceNanos how long an expired node has to rejoin and report what it still holds
 */
public record GarbageSettings(int stepsPerTick, long restNanos, int restPerWork, long graceNanos) {
  public static final GarbageSettings DEFAULTS =
      new GarbageSettings(Limits.IDS_PER_MESSAGE, 2_000_000_000L, 20, 30_000_000_000L);

  public GarbageSettings {
    if (stepsPerTick < 1 || stepsPerTick > Limits.IDS_PER_MESSAGE) {
      throw new IllegalArgumentException("A tick has 1 to " + Limits.IDS_PER_MESSAGE + " steps.");
    }
  }
}
