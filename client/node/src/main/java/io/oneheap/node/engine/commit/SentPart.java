package io.oneheap.node.engine.commit;

import io.oneheap.protocol.Part;
import io.oneheap.protocol.Refusal;
import io.oneheap.protocol.message.ToStripe;

/** One stripe's part of an {@link Attempt}, and what that stripe has said of it. */
final class SentPart extends Sent {
  final Window window;
  final Attempt attempt;
  final long incarnation;

  /** 0 until the part is prepared. */
  long vote;

  /** Whether the stripe is through with the part, so that it needs nothing more from anyone. */
  boolean isOver;

  /** Whether the incarnation that sent it has ended. */
  boolean hasExpired;

  SentPart(Window window, Share share, Attempt attempt) {
    super(window, share);
    this.window = window;
    this.attempt = attempt;
    this.incarnation = window.membership.id();
  }

  boolean isAnswered() {
    return vote != 0 || isOver;
  }

  @Override
  void send(ToStripe stripe) {
    Part part =
        new Part(
            attempt.participants,
            share.locks,
            share.callers,
            window.done(),
            share.reads,
            share.decides);
    stripe.part(number, confirmed, part, share.premises, share.changes.toInput());
  }

  void sendFirst() {
    window.add(this);
    window.membership.link.send(this::send);
  }

  /** Tells the stripe the outcome, if that is known and the stripe may lack it. */
  void sendOutcome(ToStripe stripe) {
    if (!isOver && !hasExpired && attempt.isDecided()) {
      stripe.outcome(number, attempt.stamp());
    }
  }

  void onPrepared(long stamp) {
    if (!isAnswered()) {
      vote = stamp;
      attempt.onVote(this);
    }
  }

  /** With {@code followed}, the stripe now follows this node's copies of what it created. */
  void onDecided(long stamp, boolean followed) {
    if (!isOver) {
      isOver = true;
      attempt.onDecision(this, stamp, followed);
    }
  }

  @Override
  void onRefused(Refusal reason) {
    if (reason != Refusal.ABORTED) {
      attempt.onRefusal(this, reason);
    }
    onDecided(Part.ABORTED, false);
  }

  /** A stripe retells every part that it has not aborted. */
  @Override
  void onCounted(long stamp) {
    onDecided(Part.ABORTED, false);
  }

  @Override
  void onLost(boolean forgotten) {
    if (!forgotten) {
      onDecided(Part.ABORTED, false);
    } else if (!isOver) {
      isOver = true;
      attempt.onForgotten(this);
    }
  }
}
