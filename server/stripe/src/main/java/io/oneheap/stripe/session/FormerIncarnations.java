package io.oneheap.stripe.session;

import io.oneheap.protocol.message.ToNode;
import io.oneheap.stripe.commit.SavedState;
import io.oneheap.stripe.delegation.KeptAnswers;
import io.oneheap.stripe.log.PartId;
import io.oneheap.stripe.member.NodeStream;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Answers nodes that have joined again about what was undecided when they expired: their parts, and
 * their calls that a run had claimed. That can take as long as another stripe is down.
 */
final class FormerIncarnations {
  private record Call(long caller, long number) {}

  private final SavedState saved;
  private final KeptAnswers answers;
  private final Map<PartId, NodeStream> parts = new HashMap<>();
  private final Map<Call, NodeStream> calls = new LinkedHashMap<>();

  FormerIncarnations(SavedState saved, KeptAnswers answers) {
    this.saved = saved;
    this.answers = answers;
  }

  void askOutcome(NodeStream asker, PartId part) {
    if (saved.parts().undecided(part) == null) {
      tellOutcome(asker, part);
    } else {
      parts.put(part, asker);
    }
  }

  /** Must come before any copy that shows the part. */
  void decided(PartId part) {
    NodeStream asker = parts.remove(part);
    if (asker != null) {
      tellOutcome(asker, part);
    }
  }

  /** The commits of a writer that the roster has forgotten may be gone too. */
  private void tellOutcome(NodeStream asker, PartId part) {
    boolean isKept = saved.roster().hasExpired(part.incarnation());
    long stamp = isKept ? saved.parts().outcome(part) : ToNode.FORGOTTEN;
    asker.outbox.now().decidedLate(part.incarnation(), part.number(), stamp);
    asker.tellThrough();
  }

  void askAnswer(NodeStream asker, long caller, long number) {
    if (!answers.tellLateAnswer(asker, caller, number)) {
      calls.put(new Call(caller, number), asker);
    }
  }

  /** Answers the calls whose runs are now decided. */
  void answerCalls() {
    calls
        .entrySet()
        .removeIf(
            open ->
                answers.tellLateAnswer(
                    open.getValue(), open.getKey().caller(), open.getKey().number()));
  }

  void forget(NodeStream closed) {
    parts.values().removeIf(closed::equals);
    calls.values().removeIf(closed::equals);
  }
}
