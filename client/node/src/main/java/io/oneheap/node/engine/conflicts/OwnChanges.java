package io.oneheap.node.engine.conflicts;

import io.oneheap.node.object.Batch;
import io.oneheap.node.object.Edit;
import io.oneheap.node.object.Horizon;
import io.oneheap.node.section.Strand;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What a section under a read lock has saved to one object. The stripe tells a section's own
 * changes from others' by its outermost write lock, and this one has none. So up to its last change
 * the locks of its own changes must excuse a write too.
 */
record OwnChanges(long lastStamp, Set<Long> locks) {
  static final OwnChanges NONE = new OwnChanges(0, Set.of());

  /** Asks the stripe whether the last change after a stamp was under one of these locks. */
  interface Question {
    void ask(long afterStamp, List<Long> locks);
  }

  static OwnChanges of(Strand strand, long id, RecentChanges recent) {
    if (!strand.hasSavedUnderReadLock()) {
      return NONE;
    }
    Horizon shipped = strand.reads.shippedWrites.lastAnswer(id, Edit.ANY_SLOT);
    long last = shipped == null ? 0 : shipped.stamp();
    Set<Long> locks =
        new LinkedHashSet<>(shipped == null ? Set.of() : strand.reads.shippedReads.locksOf(id));
    for (Batch batch : recent.savedBy(strand, id)) {
      last = Math.max(last, batch.stamp);
      locks.addAll(batch.writeLocks);
    }
    return new OwnChanges(last, locks);
  }

  /** Asks about the changes after a stamp, so that none of these counts against the section. */
  void ask(long afterStamp, List<Long> excusing, Question question) {
    if (lastStamp <= afterStamp || excusing.containsAll(locks)) {
      question.ask(afterStamp, excusing);
    } else {
      question.ask(
          afterStamp, Stream.concat(excusing.stream(), locks.stream()).distinct().toList());
      question.ask(lastStamp, excusing);
    }
  }
}
