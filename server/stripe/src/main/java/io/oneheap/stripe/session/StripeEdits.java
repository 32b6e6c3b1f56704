package io.oneheap.stripe.session;

import io.oneheap.protocol.net.StripeId;
import io.oneheap.protocol.net.StripeList;
import io.oneheap.stripe.commit.SavedState;
import io.oneheap.stripe.garbage.GarbageCollector;
import io.oneheap.stripe.link.OtherStripes;
import io.oneheap.stripe.log.Appender;
import io.oneheap.stripe.log.Records;
import io.oneheap.stripe.moves.Moves;
import java.util.Optional;

/**
 * Logs new editions of the list of stripes during one view. Stripe 0 takes them from an operator,
 * and any stripe from another that has saved one.
 *
 * <p>An operator only marks the list as shrinking. The last stripe <i>releases</i> itself once it
 * owns nothing, and live callers have heard its answers. After that, each other stripe releases it
 * once no undecided part names it. When all have, stripe 0 removes it.
 */
public final class StripeEdits {
  private static final int EDITOR = 0;

  private final SavedState saved;
  private final Appender log;
  private final OtherStripes others;
  private final GarbageCollector collector;
  private final Moves moves;
  private final int self;
  private long logged;
  private boolean isConfirming;

  /** The edition in which this stripe has released the last one, or 0. */
  private long released;

  StripeEdits(
      SavedState saved,
      Appender log,
      OtherStripes others,
      GarbageCollector collector,
      Moves moves,
      int self) {
    this.saved = saved;
    this.log = log;
    this.others = others;
    this.collector = collector;
    this.moves = moves;
    this.self = self;
    this.logged = saved.stripes().edition();
    others.whenToldOfNewerList(this::adopt);
  }

  /** Logs an operator's edit, or says why not. */
  Optional<String> edit(StripeList next) {
    StripeList now = saved.stripes();
    if (self != EDITOR) {
      return Optional.of("Only stripe 0 edits the list of stripes.");
    } else if (isSaving() || next.edition() != now.edition() + 1) {
      return Optional.of("The list of stripes has changed meanwhile. Try again.");
    } else if (!mayFollow(now, next)) {
      return Optional.of("That list of stripes cannot follow the present one.");
    } else if (next.count() > now.count()
        && saved.knownStripes().wasRemoved(next.id(now.count()))) {
      return Optional.of(
          "That stripe was removed from the heap, and cannot come back. Delete its servers' directories, and create it anew.");
    } else if (next.count() > now.count() && !others.allAgree()) {
      return Optional.of(
          "Not every stripe is serving with the present list. See `oneheap status`.");
    }
    append(next);
    return Optional.empty();
  }

  private static boolean mayFollow(StripeList now, StripeList next) {
    int count = now.count();
    if (next.count() == count) {
      return next.ids().equals(now.ids())
          && next.places() == now.places()
          && (count > 1 || !next.isShrinking());
    }
    long id = next.id(count);
    return StripeId.isAdded(id)
        && StripeId.stripe(id) == count
        && !now.isShrinking()
        && next.equals(now.adding(id, next.topology().servers(count)));
  }

  /** Takes a list that another stripe has saved. A new stripe takes the first that names it. */
  public void adopt(StripeList list) {
    StripeList now = saved.stripes();
    boolean isOurs =
        now.isKnown()
            ? list.heap() == now.heap()
            : logged == 0 && list.ids().contains(saved.knownStripes().ownId());
    if (isOurs && list.edition() > logged) {
      append(list);
    }
  }

  /** Returns whether a list is logged, and not yet saved. */
  boolean isSaving() {
    return logged > saved.stripes().edition();
  }

  public boolean releasesLast() {
    return released != 0 && released == saved.stripes().edition();
  }

  void tick() {
    StripeList list = saved.stripes();
    if (!list.isShrinking() || isSaving() || isConfirming) {
      return;
    }
    if (!releasesLast() && isDoneWithLast()) {
      isConfirming = true; // A deposed active does not know of the latest parts.
      log.afterConfirmation(
          () -> {
            isConfirming = false;
            released = isDoneWithLast() ? list.edition() : 0;
          });
    } else if (self == EDITOR && releasesLast() && others.allOthers(others::releasesLast)) {
      collector.awaitWholeGrace(); // For a node that only the last stripe knew of.
      append(list.withoutLast());
    }
  }

  private boolean isDoneWithLast() {
    int last = saved.stripes().count() - 1;
    boolean isEmpty =
        self == last
            ? moves.haveLeftNothing() && !saved.answers().anyIsUnheard()
            : others.releasesLast(last);
    return isEmpty && !saved.parts().anyNeeds(last);
  }

  private void append(StripeList list) {
    logged = list.edition();
    log.append(out -> Records.stripes(out, list));
  }
}
