package io.oneheap.stripe.copies;

import io.oneheap.stripe.commit.PreparedPart;
import io.oneheap.stripe.commit.SavedState;
import io.oneheap.stripe.log.PartId;
import io.oneheap.stripe.member.NodeStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The answers that wait for an undecided part, which may be saved on all its stripes already. They
 * stand aside, so that a node's other answers pass them.
 */
public final class PartWaits {
  private record Waiter(NodeStream stream, Runnable resume) {}

  private final SavedState saved;
  private final Map<PartId, List<Waiter>> waiting = new HashMap<>();

  public PartWaits(SavedState saved) {
    this.saved = saved;
  }

  /** Returns whether an undecided part changes an object. */
  public boolean isChanging(long id) {
    return saved.parts().changing(id) != null;
  }

  /**
   * Submits an answer when the part that {@linkplain #isChanging changes} an object is decided. The
   * answer must check again, since it may wait for room, and another part may come meanwhile.
   */
  public void afterChange(long id, NodeStream stream, Runnable answer) {
    await(Objects.requireNonNull(saved.parts().changing(id)), stream, answer);
  }

  /** Makes an answer once no part that may change a map, up to a stamp, is undecided. */
  public void afterChangesTo(long map, long stamp, NodeStream stream, Runnable answer) {
    for (PreparedPart part : saved.parts().undecided()) {
      if (part.vote() <= stamp && part.mayChange(map, saved.store())) {
        await(part, stream, () -> afterChangesTo(map, stamp, stream, answer));
        return;
      }
    }
    answer.run();
  }

  /** Returns a stamp that no undecided part's vote is above. */
  long lastVote() {
    return saved.lastStamp();
  }

  void decided(PreparedPart part) {
    List<Waiter> waiters = waiting.remove(part.id);
    if (waiters != null) {
      waiters.forEach(waiter -> waiter.resume().run());
    }
  }

  void forget(NodeStream closed) {
    waiting.values().forEach(waiters -> waiters.removeIf(waiter -> waiter.stream() == closed));
  }

  private void await(PreparedPart part, NodeStream stream, Runnable answer) {
    waiting
        .computeIfAbsent(part.id, first -> new ArrayList<>(2))
        .add(new Waiter(stream, stream.setAside(answer)));
  }
}
