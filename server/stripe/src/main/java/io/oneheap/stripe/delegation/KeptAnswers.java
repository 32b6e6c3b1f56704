package io.oneheap.stripe.delegation;

import io.oneheap.protocol.Answers;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.message.ToNode;
import io.oneheap.stripe.commit.SavedAnswers;
import io.oneheap.stripe.commit.SavedState;
import io.oneheap.stripe.log.Appender;
import io.oneheap.stripe.member.MemberNode;
import io.oneheap.stripe.member.NodeStream;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.function.LongConsumer;

/**
 * The active's use of the {@link SavedAnswers}: it tells them to nodes that ask late, and has them
 * forgotten once they are confirmed, or their callers have been gone for long.
 */
public final class KeptAnswers {
  private record Departure(long caller, long atNanos) {}

  private final SavedState saved;
  private final SavedAnswers answers;
  private final Appender log;
  private final LongConsumer keep;
  private final long keptNanos;
  private final ArrayDeque<Departure> departures = new ArrayDeque<>();
  private long nowNanos;

  /** An expired caller's answers are kept for {@code keptNanos}. */
  KeptAnswers(SavedState saved, Appender log, LongConsumer keep, long keptNanos) {
    this.saved = saved;
    this.answers = saved.answers();
    this.log = log;
    this.keep = keep;
    this.keptNanos = keptNanos;
    for (long caller : answers.expiredCallers()) {
      departures.add(new Departure(caller, 0));
    }
  }

  public void confirm(MemberNode caller, long through, long[] open) {
    log.appendForBack(out -> SavedAnswers.confirm(out, caller.incarnation, through, open));
  }

  /** An account that is forgotten, or about to be, must not come back. */
  public void confirmFormer(long caller, long through, long[] open) {
    if (departures.stream().anyMatch(departure -> departure.caller == caller)) {
      log.appendForBack(out -> SavedAnswers.confirm(out, caller, through, open));
    }
  }

  /** See {@link ToNode#callFates}. It runs at the back. */
  public void tellFates(ToNode holder, long caller, long[] numbers) {
    LongArrayList done = new LongArrayList();
    LongArrayList orphaned = new LongArrayList();
    for (long number : numbers) {
      switch (answers.fateOf(caller, number)) {
        case DONE -> done.add(number);
        case ORPHANED -> orphaned.add(number);
        case OPEN -> {}
      }
    }
    holder.callFates(caller, done.toLongArray(), orphaned.toLongArray());
  }

  public void expired(long caller) {
    if (answers.keepsAny(caller)) {
      departures.add(new Departure(caller, nowNanos));
    }
  }

  /** Tells an expired caller what became of its calls. */
  public void tellAnswers(ToNode node, long caller) {
    answers.forEachOf(
        caller,
        (same, number, parcel) ->
            node.answered(number, saved.stampOfAnswer(caller, number), parcel));
    answers.forEachClaimed(caller, node::claimed);
    if (answers.hasForgotten(caller)) {
      node.answersForgotten();
    }
  }

  /**
   * Answers a call that was claimed when its caller expired. Returns false if it still is. It runs
   * at the back.
   */
  public boolean tellLateAnswer(NodeStream asker, long caller, long number) {
    if (answers.isClaimed(caller, number)) {
      return false;
    }
    Input parcel = answers.unconfirmed(caller, number);
    if (parcel == null) {
      asker.outbox.now().answerForgotten(number);
    } else {
      Answers.checkParcel(parcel, keep);
      asker.afterThrough().answered(number, saved.stampOfAnswer(caller, number), parcel);
    }
    return true;
  }

  void tick(long elapsedNanos) {
    nowNanos += elapsedNanos;
    while (!departures.isEmpty() && nowNanos - departures.getFirst().atNanos() >= keptNanos) {
      long caller = departures.removeFirst().caller();
      log.appendForBack(out -> SavedAnswers.forget(out, caller));
    }
  }
}
