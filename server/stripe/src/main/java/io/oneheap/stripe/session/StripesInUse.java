package io.oneheap.stripe.session;

import io.oneheap.protocol.message.Progress;
import io.oneheap.protocol.net.Topology;
import io.oneheap.stripe.commit.SavedState;
import io.oneheap.stripe.link.OtherStripes;
import io.oneheap.stripe.log.Appender;
import io.oneheap.stripe.log.Records;

/**
 * Saves which of the other stripes have had a node, and how far each has got, so that it can tell
 * one that has forgotten. A stripe that started from older directories would otherwise show an old
 * share of the heap, and have the others free all that only its newer objects refer to.
 */
public final class StripesInUse {
  private final SavedState saved;
  private final Appender log;
  private final OtherStripes others;
  private final long own;
  private final Progress[] loggedProgress = new Progress[Topology.MAX_STRIPES];
  private long logged;

  StripesInUse(SavedState saved, Appender log, OtherStripes others, int stripe) {
    this.saved = saved;
    this.log = log;
    this.others = others;
    this.own = 1L << stripe;
    stripesChanged();
  }

  /** Starts from what is saved. Nothing that this has logged may be on its way. */
  void stripesChanged() {
    logged = saved.seenStripes().inUse();
    for (int other = 0; saved.stripes().has(other); other++) {
      loggedProgress[other] = saved.seenStripes().progressOf(other);
      others.saw(other, loggedProgress[other]);
    }
  }

  void tick() {
    long heard = logged | (others.inUse() & ~own);
    if (heard != logged) {
      logged = heard;
      log.append(out -> Records.inUse(out, heard));
    }
    for (int other = 0; saved.stripes().has(other); other++) {
      logProgress(other, others.seenOf(other));
    }
  }

  private void logProgress(int stripe, Progress progress) {
    if (progress.stamp() > loggedProgress[stripe].stamp()) {
      loggedProgress[stripe] = progress;
      log.append(out -> Records.seen(out, stripe, progress));
    }
  }

  /** Returns a bit for each stripe that has had a node, by what is saved here. */
  public long known() {
    return saved.seenStripes().inUse() | (saved.roster().isEmpty() ? 0 : own);
  }

  /**
   * A stripe that no node has used serves none until all the others agree that none has. So all
   * have saved a new stripe before any batch can name it.
   */
  public boolean mayServe() {
    return saved.stripes().isKnown()
        && (!saved.roster().isEmpty() || (others.haveAllAnswered() && !hasLostItsData()));
  }

  public boolean hasLostItsData() {
    return isEmptied(saved, others.inUse(), own);
  }

  /** A mere guess that it was in use does not count against a stripe that a restore has filled. */
  static boolean isEmptied(SavedState stripe, long inUse, long bit) {
    return stripe.roster().isEmpty()
        && (inUse & bit) != 0
        && !(isGuess(inUse) && stripe.store().objects() > 0);
  }

  /** Tells whether the bits come from {@link Records#EVERY_STRIPE}, by the last of them. */
  public static boolean isGuess(long inUse) {
    return inUse < 0;
  }
}
