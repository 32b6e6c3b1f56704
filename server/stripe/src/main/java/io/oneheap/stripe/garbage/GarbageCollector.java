package io.oneheap.stripe.garbage;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.store.ObjectStore;
import io.oneheap.store.garbage.Marking;
import io.oneheap.store.garbage.Verdict;
import io.oneheap.store.memory.CellWalk;
import io.oneheap.stripe.commit.SavedState;
import io.oneheap.stripe.log.Appender;
import io.oneheap.stripe.log.Records;
import io.oneheap.stripe.member.MemberNode;
import io.oneheap.stripe.metrics.Counters;
import io.oneheap.stripe.settings.ServerSettings;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Collection;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Collects garbage during one view, in small slices between requests. A cycle marks what the roots
 * reach and what nodes hold, logs its doubt of the rest, condemns that in one record, and frees it.
 *
 * <p>Once marking is complete, only a node that has rejoined can name an unmarked object. If one
 * does so before the verdict is logged, the object is marked and the doubts are gone over again. If
 * it does so afterwards, it is refused.
 */
public final class GarbageCollector {
  /** The collector waits while this much is unsaved. */
  private static final long MAX_UNSAVED_BYTES = 8 << 20;

  private enum Phase {
    RESTING,
    MARKING_ROOTED,
    MARKING_HELD,
    DOUBTING,
    DECIDING,
    FREEING,
    AWAITING_LOG
  }

  private final HeldIdReports reports;

  private final SavedState saved;
  private final ObjectStore store;
  private final Marking marking;
  private final Verdict verdict;
  private final Appender log;
  private final Counters counters;

  /** Marks what is live though nothing saved refers to it, as a cycle begins. */
  private final Consumer<Marking> furtherRoots;

  private final CollectorPace pace;
  private final RejoinGrace grace;
  private final int steps;

  /** One of several stripes does not know what the others refer to. */
  private final boolean hasWholeHeap;

  private final LongArrayList found = new LongArrayList();
  private final LongArrayList cleared = new LongArrayList();
  private Phase phase;
  private CellWalk walk;
  private int slicesLeft;
  private boolean anyDoubt;

  /** True from when the last doubt is logged until the verdict is decided on. */
  private boolean closing;

  private long markedBeforeDoubting;
  private long bytesBeforeFreeing;

  public GarbageCollector(
      SavedState saved,
      Appender log,
      Collection<MemberNode> members,
      Consumer<Marking> furtherRoots,
      ServerSettings settings,
      Counters counters) {
    this.saved = saved;
    this.store = saved.store();
    this.marking = store.marking();
    this.verdict = store.verdict();
    this.log = log;
    this.furtherRoots = furtherRoots;
    this.counters = counters;
    this.hasWholeHeap = settings.topology().count() == 1;
    this.steps = settings.garbage().stepsPerSlice();
    this.pace = new CollectorPace(settings.garbage(), settings.capacityBytes(), store.usedBytes());
    this.grace = new RejoinGrace(log, settings.garbage().graceNanos(), saved.graceNanos());
    this.reports = new HeldIdReports(members, marking, grace, steps);
    // An earlier view's verdict is carried out first. Its marks are lost, and its doubts void.
    this.walk = verdict.findCondemned(found::add);
    this.phase = verdict.isPassed() ? Phase.FREEING : Phase.RESTING;
  }

  /** Counts only time in which the log could save, since no node can rejoin otherwise. */
  public void tick(long elapsedNanos) {
    grace.tick(elapsedNanos);
    pace.tick(elapsedNanos, saved.lastStamp(), store.past().takeOldestRead());
    while (proceed()) {} // What a quiet stripe has left of the last tick's slices.
    if (phase == Phase.RESTING && hasWholeHeap) {
      rest(elapsedNanos);
    }
    slicesLeft = pace.slices(store.usedBytes(), saved.lastStamp());
  }

  /** Does one of this tick's slices, between requests. Returns whether there was one to do. */
  public boolean proceed() {
    if (slicesLeft == 0 || log.unsavedBytes() >= MAX_UNSAVED_BYTES) {
      return false;
    }
    boolean worked =
        switch (phase) {
          case MARKING_ROOTED -> markRooted();
          case MARKING_HELD -> markHeld();
          case DOUBTING -> doubt();
          case DECIDING ->
              reports.takePiece() || (!pace.awaitsMoments(store.usedBytes()) && decide());
          case FREEING -> free();
          case RESTING, AWAITING_LOG -> false;
        };
    if (worked) {
      slicesLeft--;
      pace.worked();
    }
    return worked;
  }

  /** A batch that is logged ahead of the verdict may be applied too late to prevent it. */
  public void logging(Input changes) {
    if (closing) {
      marking.keepMentioned(changes);
    }
  }

  /** Takes a piece of a node's report of the ids that it holds. */
  public void holds(MemberNode member, long[] ids, boolean more) {
    reports.holds(member, ids, more);
  }

  /** The member is about to expire without having left, so it may come back. */
  public void lapsing(MemberNode member) {
    reports.lapsing(member);
  }

  /** The view has ended. */
  public void abandon() {
    marking.abandon();
    verdict.expect(false);
  }

  private void rest(long elapsedNanos) {
    if (pace.isDueAfter(elapsedNanos, store.usedBytes(), marking.isOutdated())) {
      pace.began(store.usedBytes());
      marking.begin();
      furtherRoots.accept(marking);
      saved.answers().forEachReference(marking::keep);
      phase = Phase.MARKING_ROOTED;
    }
  }

  private boolean markRooted() {
    if (marking.advance(steps)) {
      marking.endOfRooted();
      phase = Phase.MARKING_HELD;
    }
    return true;
  }

  private boolean markHeld() {
    if (reports.takePiece() || !marking.advance(steps)) {
      return true;
    } else if (!haveAllReported()) {
      return false;
    }
    markedBeforeDoubting = marking.marked();
    walk = marking.compareDoubts(found::add, cleared::add);
    anyDoubt = verdict.hasDoubts();
    phase = Phase.DOUBTING;
    return true;
  }

  private boolean haveAllReported() {
    return reports.gather(pace.gainBytes(store.usedBytes()));
  }

  private boolean doubt() {
    boolean done = walk.advance(steps);
    anyDoubt |= !found.isEmpty();
    append(found, (out, ids) -> Records.doubt(out, true, ids));
    append(cleared, (out, ids) -> Records.doubt(out, false, ids));
    if (done && !anyDoubt) {
      endMarking(); // With no garbage, a cycle leaves the log alone.
      endCycle();
    } else if (done) {
      closing = true;
      afterLog(() -> phase = Phase.DECIDING);
    }
    return true;
  }

  /** Every doubt is saved, and every batch in the log has been applied or seen as it was logged. */
  private boolean decide() {
    if (marking.marked() != markedBeforeDoubting) {
      closing = false;
      phase = Phase.MARKING_HELD;
    } else if (haveAllReported()) {
      closing = false;
      condemn();
    }
    return phase != Phase.DECIDING;
  }

  private void endMarking() {
    marking.end();
    reports.forget();
    bytesBeforeFreeing = store.usedBytes();
  }

  private void condemn() {
    endMarking();
    if (verdict.hasDoubts()) {
      verdict.expect(true);
      afterLog(this::startFreeing);
      log.append(Records::verdict);
    } else {
      endCycle();
    }
  }

  private void startFreeing() {
    walk = verdict.findCondemned(found::add);
    phase = Phase.FREEING;
  }

  private boolean free() {
    boolean done = walk.advance(steps);
    append(found, Records::free);
    if (done) {
      afterLog(this::endCycle);
    }
    return true;
  }

  private void endCycle() {
    counters.garbageCycles++;
    long usedBytes = store.usedBytes();
    pace.ended(usedBytes, bytesBeforeFreeing - usedBytes, marking.heldBytes());
    phase = Phase.RESTING;
  }

  private void append(LongArrayList ids, BiConsumer<Output, long[]> record) {
    if (!ids.isEmpty()) {
      log.append(out -> record.accept(out, ids.toLongArray()));
      ids.clear();
    }
  }

  private void afterLog(Runnable next) {
    phase = Phase.AWAITING_LOG;
    log.afterConfirmation(next);
  }
}
