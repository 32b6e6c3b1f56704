package io.oneheap.node.engine.commit;

import io.oneheap.protocol.Part;
import io.oneheap.protocol.Participant;
import io.oneheap.protocol.Refusal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One sending of a {@link SpanningBatch}. It is saved exactly when all its parts are prepared, and
 * its stamp is then their highest vote. It lasts until every stripe has saved the outcome.
 *
 * <p>A speculation's part on the stripe of its lock leaves last, once the others have voted. That
 * stripe then decides at once, and so reserves nothing that other speculations need.
 */
final class Attempt {
  private static final long UNDECIDED = -1;

  final List<SentPart> parts = new ArrayList<>(2);
  final List<Participant> participants = new ArrayList<>(2);

  private final SpanningBatch owner;
  private long stamp = UNDECIDED;

  /** The deciding part, until it is sent. */
  private @Nullable Unsent last;

  private record Unsent(Window window, Share share, long incarnation) {}

  Attempt(SpanningBatch owner) {
    this.owner = owner;
  }

  void add(Window window, Share share) {
    SentPart part = new SentPart(window, share, this);
    parts.add(part);
    participants.add(new Participant(share.stripe, part.incarnation, part.number));
  }

  void addLast(Window window, Share share, long ticket) {
    last = new Unsent(window, share, window.membership.id());
    participants.add(new Participant(share.stripe, window.membership.id(), ticket));
  }

  /** Nothing can commit the batch without this part, so the node is still free to abort it. */
  private void sendLast(Unsent unsent) {
    last = null;
    if (owner.isGivenUp()
        || unsent.window.membership.id() != unsent.incarnation
        || !unsent.window.hasRoom()) {
      decide(Part.ABORTED, false);
    } else {
      SentPart part = new SentPart(unsent.window, unsent.share, this);
      parts.add(part);
      part.sendFirst();
    }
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
    long highest = 0;
    for (SentPart part : parts) {
      if (part.vote == 0) {
        return;
      }
      highest = Math.max(highest, part.vote);
    }
    if (last != null) {
      sendLast(last);
    } else {
      decide(highest, true);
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
