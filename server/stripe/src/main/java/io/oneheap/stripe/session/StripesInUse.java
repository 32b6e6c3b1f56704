package io.oneheap.stripe.session;

import io.oneheap.stripe.commit.SavedState;
import io.oneheap.stripe.link.OtherStripes;
import io.oneheap.stripe.log.Appender;
import io.oneheap.stripe.log.Records;

/**
 * Saves which of the other stripes have had a node, so that it can tell one that has forgotten. A
 * stripe that was created anew, or started from a copy of its first directory, would otherwise show
 * its share of the heap as empty.
 */
public final class StripesInUse {
  private final SavedState saved;
  private final Appender log;
  private final OtherStripes others;
  private final long own;
  private long logged;

  StripesInUse(SavedState saved, Appender log, OtherStripes others, int stripe) {
    this.saved = saved;
    this.log = log;
    this.others = others;
    this.own = 1L << stripe;
    this.logged = saved.stripesInUse();
  }

  void tick() {
    long heard = logged | (others.inUse() & ~own);
    if (heard != logged) {
      logged = heard;
      log.append(out -> Records.inUse(out, heard));
    }
  }

  /** Returns a bit for each stripe that has had a node, by what is saved here. */
  public long known() {
    return saved.stripesInUse() | (saved.roster().isEmpty() ? 0 : own);
  }

  /** A stripe that no node has used serves none until all the others agree that none has. */
  public boolean mayServe() {
    return !saved.roster().isEmpty() || (others.haveAllAnswered() && !hasLostItsData());
  }

  public boolean hasLostItsData() {
    return saved.roster().isEmpty() && (others.inUse() & own) != 0;
  }
}
