package io.oneheap.stripe.commit;

import io.oneheap.protocol.Premises;
import io.oneheap.protocol.Premises.Unseen;
import io.oneheap.stripe.log.PartId;
import java.util.List;
import java.util.Objects;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The parts whose commits are logged but not yet applied. Their writers know of them, and may ask
 * about their locks before the {@link LockHistory} has them.
 */
final class ComingCommits {
  private final SavedState saved;

  ComingCommits(SavedState saved) {
    this.saved = saved;
  }

  void add(PartId id, long stamp) {
    PreparedPart part = saved.parts().undecided(id);
    if (part != null) {
      part.loggedCommit = stamp;
    }
  }

  /**
   * Does {@link LockHistory#underOtherLocks} as if they had been applied. It gives only the first,
   * since one refuses the batch.
   */
  List<Unseen> underOtherLocks(Premises premises) {
    LockLog coming = new LockLog(0);
    premises.unseen().stream()
        .map(change -> saved.parts().changing(change.id()))
        .filter(Objects::nonNull)
        .filter(part -> part.loggedCommit != 0)
        .distinct()
        .forEach(part -> coming.add(stampOf(part), part.batch.premises(), part.batch.changes()));
    LongUnaryOperator lastChange =
        id -> Math.max(saved.store().stamp(id), stampOf(saved.parts().changing(id)));
    List<Unseen> byHistory =
        saved.lockHistory().underOtherLocks(premises, coming, lastChange, saved.store()::locks);
    Stream<Unseen> beyondHistory =
        premises.unseen().stream()
            .filter(
                change ->
                    isFromBeforeItsMove(change)
                        && lastChange.applyAsLong(change.id()) > change.afterStamp())
            .filter(
                change ->
                    !saved
                        .store()
                        .locks(change.id())
                        .cover(change.id(), change.afterStamp(), change.locks()));
    return Stream.concat(byHistory.stream(), beyondHistory).limit(1).toList();
  }

  /**
   * The history here lacks what the object's last stripe did, so only its common locks can tell.
   */
  private boolean isFromBeforeItsMove(Unseen change) {
    return change.afterStamp() < saved.partitions().pastFrom(change.id());
  }

  private static long stampOf(@Nullable PreparedPart part) {
    return part == null ? 0 : part.loggedCommit;
  }
}
