package io.oneheap.node.engine.delegation;

import io.oneheap.node.section.Strand;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Spreads out the offers that were declined together. One call can fail its whole run. If the
 * others came back with it, they would fail as often as it does, and all take the lock.
 */
final class OfferPauses {
  private static final int FIRST_TICKS = 4;

  /** The tick at which each strand goes on. */
  private final Map<Strand, Long> paused = new LinkedHashMap<>();

  private long ticks;

  /** Begins a pause that grows with the declines so far. Callers must differ in {@code seed}. */
  void begin(Strand strand, int declines, long seed) {
    int length = Math.floorMod(HashCommon.mix(seed), FIRST_TICKS * declines * declines);
    if (length > 0) {
      paused.put(strand, ticks + length);
    }
  }

  boolean has(Strand strand) {
    return !paused.isEmpty() && paused.containsKey(strand);
  }

  void tick() {
    ticks++;
    paused.forEach(
        (strand, end) -> {
          if (end <= ticks) {
            strand.wake();
          }
        });
    paused.values().removeIf(end -> end <= ticks);
  }
}
