package io.oneheap.node.engine.commit;

import io.oneheap.protocol.Part;
import io.oneheap.protocol.Participant;
import io.oneheap.protocol.Refusal;
import java.util.ArrayList;
import java.util.List;

/**
 * One sending of a {@link SpanningBatch}. It is saved exactly when all its parts are prepared, and
 * its stamp is then their highest vote. It lasts until every stripe has saved the outcome.
 */
final class Attempt {
  private static final long UNDECIDED = -1;

  final List<SentPart> parts = new ArrayList<>(2);
  final List<Participant> participants = new ArrayList<>(2);

  private final SpanningBatch owner;
  private long stamp = UNDECIDED;

  Attempt(SpanningBatch owner) {
    this.owner = owner;
  }

  void add(Window window, Share share) {
    SentPart part = new SentPart(window, share, this);
    parts.add(part);
    participants.add(new Participant(share.stripe, part.incarnation, part.number));
  }

  boolean isDecided() {
    return stamp != UNDECIDED;
  }

  boolean isAborted() {
    return stamp == Part.ABORTED;
  }

  long stamp() {
    return stamp;
  }

  boolean isAnswered() {
    return parts.stream().allMatch(SentPart::isAnswered);
  }

  /** Returns whether no stripe will ask another about this attempt again. */
  boolean isOver() {
    return parts.stream().allMatch(part -> part.isOver);
  }

  void onVote(SentPart voter) {
    if (isDecided()) {
      owner.onLateAnswer(voter);
      return;
    }
    owner.onVote(voter);
    if (parts.stream().allMatch(part -> part.vote != 0)) {
      decide(parts.stream().mapToLong(part -> part.vote).max().orElseThrow(), true);
    }
  }

  void onRefusal(SentPart part, Refusal reason) {
    owner.onRefusal(part, reason);
  }

  /** One stripe's saved outcome is that of all. */
  void onDecision(SentPart part, long outcome, boolean followed) {
    if (!isDecided()) {
      decide(outcome, followed);
    } else if (part.vote == 0) {
      owner.onLateAnswer(part);
    }
    endIfOver();
  }

  /** The other stripes may still know the outcome. */
  void onForgotten(SentPart part) {
    if (!isDecided() && isOver()) {
      owner.onForgotten();
    } else if (isDecided() && part.vote == 0) {
      owner.onLateAnswer(part);
    }
    endIfOver();
  }

  private void endIfOver() {
    if (isOver()) {
      parts.forEach(part -> part.window.forget(part));
    }
  }

  /** The outcomes go ahead of all that the node sends once it acts on them. */
  private void decide(long outcome, boolean followed) {
    stamp = outcome;
    for (SentPart part : parts) {
      if (!part.isOver) {
        part.window.membership.link.send(part::sendOutcome);
      }
    }
    if (isAborted()) {
      owner.onAborted();
    } else {
      owner.onCommitted(followed);
    }
  }
}
