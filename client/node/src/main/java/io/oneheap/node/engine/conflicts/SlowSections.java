package io.oneheap.node.engine.conflicts;

import io.oneheap.node.engine.link.Memberships;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.message.ToStripe;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;

/**
 * Names to the stripes the objects that a slow section has read, and that may have changed since.
 * Its write may be excused by the locks of such a change, which a stripe would soon forget.
 */
final class SlowSections {
  /** A section is slow if it lasts from one look to the next. */
  private static final int TICKS_BETWEEN_LOOKS = 2;

  private final Memberships memberships;
  private final List<Strand> strands;

  // The objects whose copies were given up since the last look, and in the time before that.
  private LongSet outdated = new LongOpenHashSet();
  private LongSet outdatedBefore = new LongOpenHashSet();

  private long lastLookAt = -1;
  private int ticks;

  /** Set when a connection ends, since it may have lost some names. */
  private boolean repeats;

  SlowSections(Memberships memberships, List<Strand> strands) {
    this.memberships = memberships;
    this.strands = strands;
  }

  void outdated(long id) {
    outdated.add(id);
  }

  void repeat(LongSet outdatedEarlier) {
    outdated.addAll(outdatedEarlier);
    repeats = true;
  }

  void tick(long now) {
    if (++ticks % TICKS_BETWEEN_LOOKS != 0) {
      return;
    }
    LongSet named = new LongOpenHashSet();
    for (Strand strand : strands) {
      if (strand.reads.start() <= lastLookAt) {
        strand.reads.addMissedTo(named, outdatedBefore, repeats);
      }
    }
    memberships.sendIds(named.toLongArray(), ToStripe::keepLocks);
    outdatedBefore = outdated;
    outdated = new LongOpenHashSet();
    lastLookAt = now;
    repeats = false;
  }
}
