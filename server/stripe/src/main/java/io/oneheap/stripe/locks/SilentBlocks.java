package io.oneheap.stripe.locks;

import io.oneheap.protocol.Exposures;
import io.oneheap.protocol.Release;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** The exposed blocks that wrote nothing, which each lock's next holders must hear of. */
public final class SilentBlocks {
  /** Few renderings last longer, so a grant sums up the silent blocks that are older. */
  private static final long EXACT_MICROS = 1_000_000;

  private final LongSupplier nowMicros;
  private final IntSupplier level;

  /** The blocks, with their ends for stamps. Null until the first. */
  private @Nullable LockStamps ends;

  /** Until this time, a silent block may have run under any lock with no record here. */
  private long lostUntil;

  SilentBlocks(LongSupplier nowMicros, IntSupplier level) {
    this.nowMicros = nowMicros;
    this.level = level;
  }

  /** Dates each block's end as if the message had taken no time, which errs toward later. */
  public void add(long lock, long nodesMicros, Exposures blocks) {
    if (ends == null) {
      ends = new LockStamps();
    }
    long now = nowMicros.getAsLong();
    LongUnaryOperator here = end -> Math.max(0, now - Math.max(0, nodesMicros - end));
    ends.expose(lock, blocks.withStamps(here), now);
  }

  /** Some that have ended by now may never be reported. */
  void lost() {
    lostUntil = nowMicros.getAsLong();
  }

  /** Precedes a grant. */
  void tell(NodeLocks node, long lock) {
    if (node.toldLostUntil < lostUntil && level.getAsInt() >= Release.THIRD_LEVEL) {
      node.sendSilentBlocksLost(lostUntil);
    }
    if (ends != null && ends.hasBeenExposed(lock)) {
      long exactFrom = nowMicros.getAsLong() - EXACT_MICROS;
      node.sendSilentBlocks(lock, ends.exposed(lock).mergingBelow(exactFrom));
    }
  }
}
