package io.oneheap.stripe.locks;

import io.oneheap.protocol.Exposures;
import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;

/**
 * For each lock, a stamp at or above everything that its earlier holders have seen or written.
 * Locks with the same hash share the highest of theirs, so a returned lock still costs no memory.
 */
final class LockStamps {
  private static final int SLOTS = 1 << 16;

  private final long[] highest = new long[SLOTS];
  private long lowest;

  /** A slot is null while {@link #exposedEverywhere} says all that there is to say. */
  private final @Nullable Exposures[] exposed = new Exposures[SLOTS];

  private Exposures exposedEverywhere = Exposures.NONE;

  long get(long lock) {
    return Math.max(lowest, highest[slotOf(lock)]);
  }

  boolean hasBeenExposed(long lock) {
    return exposed[slotOf(lock)] != null;
  }

  Exposures exposed(long lock) {
    Exposures own = exposed[slotOf(lock)];
    return own == null ? exposedEverywhere : own.plus(0, lowest);
  }

  void raise(long lock, long stamp) {
    int slot = slotOf(lock);
    highest[slot] = Math.max(highest[slot], stamp);
  }

  /** Takes exposed blocks, and a stamp that covers those of them that were unsaved. */
  void expose(long lock, Exposures blocks, long stamp) {
    if (!blocks.equals(Exposures.NONE)) {
      exposed[slotOf(lock)] = exposed(lock).plus(blocks, stamp);
    }
  }

  void raiseAll(long stamp) {
    lowest = Math.max(lowest, stamp);
    exposedEverywhere = exposedEverywhere.plus(0, lowest);
  }

  private static int slotOf(long lock) {
    return (int) HashCommon.mix(lock) & (SLOTS - 1);
  }
}
