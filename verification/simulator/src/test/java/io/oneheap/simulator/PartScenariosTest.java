package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.MILLISECOND;
import static io.oneheap.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.BatchRefusedException;
import io.oneheap.LeaseExpiredException;
import io.oneheap.OutcomeUnknownException;
import io.oneheap.simulator.cluster.SimulatedServer;
import io.oneheap.simulator.faults.Faults;
import io.oneheap.simulator.model.LockedCell;
import org.junit.jupiter.api.Test;

/** A batch over several stripes, while its node lives. */
class PartScenariosTest extends StripesStory {
  @Test // L-overlay, L-foldvote
  void aReleaseReturnsAfterOneRoundAndItsWholeNodeSeesTheBatch() {
    commitUndecidedOn(1, writerOfBoth(a));

    var neighbour = a.thread().read(one.field()).read(one.neighbour());

    sees(neighbour, one.field(), 1);
    sim.faults.healAll();
    sees(neighbour, one.neighbour(), 1);
  }

  @Test // L-invlate, L-fetchwait
  void aReaderOfOnePartWaitsForTheOutcomeOfTheOther() {
    var reader = ran(b.thread().read(one.neighbour()));
    Runnable decide = commitUndecidedOn(1, writerOfBoth(a));

    sees(reader.read(one.field()), one.field(), 1);
    waits(reader.read(one.neighbour()));
    sees(b.thread().read(two.detail()), two.detail(), 0);
    decide.run();

    sees(reader, one.neighbour(), 1);
  }

  @Test // L-starve
  void aReaderIsAnsweredBetweenPartsThatNeverStop() {
    var writer = a.thread();
    for (int i = 0; i < 100; i++) {
      writer.increment(one.field(), one.neighbour());
    }
    until("prepared", a, 1);

    succeeds(b.thread().read(one.neighbour()).read(one.field()));

    assertThat(writer.isIdle()).isFalse();
  }

  @Test // L-push
  void aSteadyReaderIsPushedNothingBeforeTheOutcome() {
    var reader = b.thread();
    int writes = 0;
    while (sim.trace.count("subscribe") == 0) {
      assertThat(writes++).isLessThan(100);
      succeeds(a.thread().increment(one.field(), one.neighbour()));
      sim.world.runFor(5 * MILLISECOND);
      succeeds(reader.read(one.field()).read(one.neighbour()));
    }
    aWhile();
    Runnable decide = commitUndecidedOn(1, writerOfBoth(a));

    waits(reader.read(one.field()).read(one.neighbour()));
    decide.run();

    sees(reader, one.neighbour(), writes + 1);
  }

  @Test // L-ownvote
  void aNodesOtherThreadsDoNotReadPastItsVote() {
    var reader = ran(a.thread().read(one.field()));
    var writer = writerOfBoth(a);
    Faults.Fault late = holdMessagesTo(a, 1);
    waits(writer.unlock(one.lock()));
    succeeds(b.thread().increment(sim.layout.buckets.get(0))); // Stamped above the vote.

    waits(reader.read(sim.layout.buckets.get(0)).read(one.field()));
    late.heal();

    sees(reader, one.field(), 1);
  }

  @Test // L-gap
  void aPartOfARefusedBatchIsStillResentToTheStripeThatMissedIt() {
    beginWithAFullStripe(0);
    var writer = ran(grow(writerOfBoth(a), one));
    holdMessagesFrom(a, 1);
    writer.unlock(one.lock());
    until("refused", a, 0);
    aWhile();

    reconnect(a, 1);

    fails(writer, BatchRefusedException.class);
    succeeds(a.thread().increment(two.detail()));
    bothHave(0);
  }

  @Test // L-skip, L-asker
  void aStripeThatIsAskedAboutAMissingPartBarsItAndLosesNoEarlierBatch() {
    var earlier = ran(a.thread().lock(two.lock()).write(two.detail()));
    var writer = writerOfBoth(a);
    Faults.Fault late = holdMessagesFrom(a, 1);
    waits(earlier.unlock(two.lock()));
    waits(writer.unlock(one.lock()));

    sees(b.thread().read(one.field()), one.field(), 0);
    assertThat(a.hasLease()).isTrue();
    late.heal();

    succeeds(earlier, writer);
    heapHas(two.detail(), 1);
    bothHave(1);
  }

  @Test // L-eager
  void aSlowLinkDoesNotAbortEveryAttempt() {
    var writer = writerOfBoth(a);
    SimulatedServer slow = stripe(1).active();
    sim.network.slowRoute(a.host(), slow.host(), 900 * MILLISECOND);

    succeeds(writer.unlock(one.lock()));

    sim.network.slowRoute(a.host(), slow.host(), 0);
    bothHave(1);
  }

  @Test // L-retry
  void aNodeThatIsCutOffFromOneStripeGivesUpAndLetsItsLockGo() {
    begin(TWO_STRIPES.withTimeLimit(SECOND));
    var writer = writerOfBoth(a);
    sim.faults.cutOff(a, 1);

    sim.finish(writer.unlock(one.lock()));

    assertThat(writer.failures).hasSize(1);
    sees(b.thread().readLocked(one.field()), one.field(), 0);
  }

  @Test // L-tell
  void oneStripesOutcomeAcknowledgesABatchWhoseOtherVoteIsLost() {
    var writer = writerOfBoth(a);
    sim.faults.cut(a, stripe(1).servers, false, true);

    succeeds(writer.unlock(one.lock()));

    assertThat(a.hasLease(1)).isTrue();
    sees(b.thread().readLocked(one.neighbour()), one.neighbour(), 1);
  }

  @Test // M-R6locks
  void aBatchOnOneStripeIsRefusedIfItsLockHasExpiredOnAnother() {
    var writer = ran(a.thread().lock(one.lock()).write(one.neighbour()));
    Faults.Fault late = holdMessagesFrom(a, 1);
    Faults.Fault cut = sim.faults.cutOff(a, 0);
    waits(writer.unlock(one.lock()));
    late.heal();

    succeeds(b.thread().increment(one.neighbour()));
    cut.heal();

    fails(writer, LeaseExpiredException.class);
    heapHas(one.neighbour(), 1);
  }

  @Test
  void aPartThatMeetsTheNextHoldersChangeReportsTheExpiryAndNoConflict() {
    var writer = ran(a.thread().lock(one.lock()).write(one.neighbour()));
    Faults.Fault cut = sim.faults.cutOff(a, 0);
    sim.world.runFor(1800 * MILLISECOND);
    Faults.Fault late = holdMessagesFrom(a, 1);
    waits(writer.unlock(one.lock()));
    succeeds(b.thread().increment(one.neighbour()));
    aWhile();

    late.heal();
    until("refused", a, 1);
    aWhile();
    cut.heal();

    fails(writer, LeaseExpiredException.class);
  }

  @Test // L-ridemulti
  void aLockStaysOnItsNodeThroughAnAbortedAttempt() {
    var writer = writerOfBoth(a);
    var next = waitsFor(one, b.thread().increment(one.field(), one.neighbour()));
    Faults.Fault late = holdMessagesFrom(a, 1);
    writer.unlock(one.lock());
    until("decided", a, 0);

    waitsFor(one, next);
    late.heal();

    succeeds(writer, next);
    bothHave(2);
  }

  @Test // L-cascade, M-R3send
  void aBatchDoesNotLeaveBehindOneThatAnotherStripeMayRefuse() {
    beginWithAFullStripe(0);
    var second = ran(a.thread().lock(two.lock()).write(two.detail()).readLocked(one.link()));
    Runnable save = holdSaves(0);
    var first = waits(grow(a.thread().lock(one.lock()), one).unlock(one.lock()));
    waits(second.readLocked(one.link()).unlock(two.lock()));

    save.run();

    fails(first, BatchRefusedException.class);
    fails(second, BatchRefusedException.class);
    heapHas(two.detail(), 0);
  }

  @Test // L-abortcascade
  void twoPartsThatMeetOnAnObjectBothTakeEffect() {
    var first = writerOfBoth(a);
    var second = ran(b.thread().lock(two.lock()).write(two.field()).write(two.neighbour()));
    Faults.Fault late = holdMessagesFrom(a, 1);
    Faults.Fault alsoLate = holdMessagesFrom(b, 0);
    waits(first.unlock(one.lock()));
    waits(second.unlock(two.lock()));

    late.heal();
    alsoLate.heal();

    succeeds(first, second);
    bothHave(1);
    heapHas(two.field(), 1);
    heapHas(two.neighbour(), 1);
  }

  @Test // L-followlate, L-blind
  void aBatchWaitsForAPartOnItsObjectAndIsStampedAboveIt() {
    var other = ran(b.thread().lock(two.lock()).write(two.field()));
    runAhead(one);
    Runnable decide = commitUndecidedOn(1, writerOfBoth(a));

    waits(other.unlock(two.lock()));
    decide.run();

    sees(other.read(one.neighbour()), one.neighbour(), 1);
    sees(a.thread().readLocked(two.field()), two.field(), 1);
  }

  @Test // L-again
  void aNodePublishesNothingOverItsOwnPartUntilThatIsSettled() {
    var other = ran(a.thread().lock(two.lock()).write(two.field()));
    var writer = writerOfBoth(a);
    Faults.Fault late = holdMessagesFrom(a, 0);
    waits(writer.unlock(one.lock()));
    long batches = sim.trace.count("batch");

    waits(other.unlock(two.lock()));

    assertThat(sim.trace.count("batch")).as("batches sent").isEqualTo(batches);
    late.heal();
    succeeds(writer, other);
  }

  @Test
  void aStripeForgetsACommitOnceTheNodeIsDoneWithIt() {
    for (int i = 0; i < 20; i++) {
      succeeds(a.thread().increment(one.field(), one.neighbour()));
      aWhile();
    }

    assertThat(sim.stripes).as("stripes").allMatch(stripe -> stripe.active().commitsKept() == 1);
  }

  @Test // L-foldstale
  void aPartIsNotFoldedIntoACopyThatMissedAChange() {
    var writer = writerOfBoth(a);
    succeeds(b.thread().increment(two.field())); // The neighbour's object.
    aWhile();

    succeeds(writer.unlock(one.lock()));

    sees(writer.read(two.field()), two.field(), 1);
  }

  @Test // L-carry, L-recreate
  void aNewObjectIsCreatedOnceByWhicheverBatchesReferToIt() {
    LockedCell created = a.newObject(null, 1);
    var first = ran(a.thread().lock(one.lock()).link(one.link(), created));
    var second = ran(a.thread().lock(two.lock()).link(two.link(), created));
    Faults.Fault late = holdMessagesFrom(a, 0);
    waits(first.unlock(one.lock()));
    second.unlock(two.lock()).increment(created);
    until("decided", a, 1); // The first attempt is aborted.

    late.heal();

    succeeds(first, second);
    heapHas(created, 1);
  }

  @Test // L-reserve
  void aPreparedPartKeepsItsRoom() {
    begin(TWO_STRIPES.withSpareBytes(1));
    var writer = ran(a.thread().lock(one.lock()).link(one.link(), a.newObject(null, 1)));
    var rival = ran(b.thread().lock(two.lock()).write(two.list()).pad(two.detail(), 200));
    Runnable decide = commitUndecidedOn(1, writer);

    fails(rival.unlock(two.lock()), BatchRefusedException.class);
    decide.run();

    heapHas(one.link(), 1);
  }

  @Test // L-outcomelost, L-outcomeorder
  void aCheckInRepeatsAnOutcomeAheadOfTheBatchThatFollowedIt() {
    succeeds(a.thread().increment(two.field()));
    commitUndecidedOn(1, writerOfBoth(a));
    var later = waits(a.thread().increment(two.field()));

    reconnect(a, 1);

    succeeds(later);
    heapHas(two.field(), 2);
  }

  @Test // L-retell
  void aPartThatWasDecidedUnheardIsNotLaidOverACopyThatHasIt() {
    begin(TWO_STRIPES.withPlace("list0", 1));
    var writer = ran(a.thread().lock(one.lock()).write(one.list()));
    holdMessagesTo(a, 0);
    holdMessagesTo(a, 1);
    waits(writer.unlock(one.lock()));
    sees(b.thread().read(one.list()), one.list(), 1);

    reconnect(a, 1);

    sees(writer.read(one.list()), one.list(), 1);
  }

  @Test // L-timeout, L-owed
  void afterAnUnknownOutcomeTheThreadWaitsForItEvenOnAStripeThatServesIt() {
    begin(TWO_STRIPES.withTimeLimit(1500 * MILLISECOND));
    var writer = writerOfBoth(a);
    cutStripesApart();
    sim.faults.cut(a, stripe(1).servers, false, true);
    fails(writer.unlock(one.lock()), OutcomeUnknownException.class);

    waits(writer.read(one.detail()).read(one.field()));
    sim.faults.healAll();

    sees(writer, one.field(), 1);
  }

  @Test
  void afterAnUnknownOutcomeEvenALockFreeReadWaitsForIt() {
    begin(TWO_STRIPES.withTimeLimit(1500 * MILLISECOND));
    var writer = writerOfBoth(a);
    cutStripesApart();
    sim.faults.cut(a, stripe(1).servers, false, true);
    fails(writer.unlock(one.lock()), OutcomeUnknownException.class);
    succeeds(a.thread().read(one.detail()).read(one.detail())); // Opens the lock-free path.

    waits(writer.call(() -> writer.read(one.detail())));
    sim.faults.healAll();

    succeeds(writer);
  }
}
