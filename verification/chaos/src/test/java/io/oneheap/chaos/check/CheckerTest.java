package io.oneheap.chaos.check;

import static io.oneheap.chaos.check.Story.A;
import static io.oneheap.chaos.check.Story.B;
import static io.oneheap.chaos.check.Story.empty;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.chaos.check.Story.Step;
import io.oneheap.chaos.history.Call;
import io.oneheap.chaos.history.Kind;
import io.oneheap.chaos.history.Outcome;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each violation breaks exactly its own promise, and what is allowed breaks none. */
class CheckerTest {
  private final Story story = new Story();

  @Test
  void aFaithfulHistoryTriesEveryCheckAndBreaksNothing() {
    Step transfer = story.write(1, A, B);
    transfer.token = 5;
    story.read(2, transfer.in(A));
    story.watch(3, empty(A), transfer.in(B), transfer.in(A));
    story.moment(3, transfer.in(A), transfer.in(B));
    story.increment(1);
    story.overflow(2, A);
    story.swap(1, Kind.PUT);
    story.swap(2, Kind.REMOVE);
    Step offer = story.offer(1);
    story.take(2, offer);
    story.open(2, offer.in(0));
    story.schedule(1);
    story.cacheGet(2, story.cachePut(1).in(Story.KEY));
    story.spot(2, 7, 7);
    story.await(3, Duration.ofSeconds(1));
    story.blackOut(1);
    story.write(1, A).ending(Outcome.LEASE_EXPIRED).undone();
    story.pass(Duration.ofMinutes(2));
    story.blackOutStripeOfA(4);
    story.pass(Duration.ofSeconds(3));
    Step spared = story.write(4, B);
    story.balances.put(B, Call.payment(transfer.id, false) + Call.payment(spared.id, true));
    Verdicts verdicts = story.verdicts();
    assertThat(EnumSet.complementOf(EnumSet.of(Promise.RECOVERING, Promise.FREED)))
        .allMatch(promise -> verdicts.cases(promise) > 0);
    assertBroken();
  }

  @Test
  void aWatchThatMissesTheLastChange() {
    story.spot(1, 8, 7);
    assertBroken(Promise.WATCHED);
  }

  @Test
  void aCallThatReadsBeforeAndAfterABatch() {
    Step transfer = story.write(1, A, B);
    story.moment(2, empty(A), transfer.in(B));
    assertBroken(Promise.MOMENT);
  }

  @Test
  void aCallThatSeesOneLedgerChange() {
    story.moment(2, empty(A), story.write(1, A).in(A));
    assertBroken(Promise.MOMENT);
  }

  @Test
  void aMomentMayLagByALeaseAndNoMore() {
    story.write(1, A, B);
    story.moment(2, empty(A), empty(B));
    assertBroken();
    story.pass(Duration.ofMillis(3100));
    story.moment(2, empty(A), empty(B));
    assertBroken(Promise.RECENT);
  }

  @Test
  void twoIncrementsWithOneResult() {
    story.increment(1);
    story.count--;
    story.increment(2);
    assertBroken(Promise.COUNTED);
  }

  @Test
  void anIncrementThatTheFinalCountLacks() {
    story.increment(1);
    story.count--;
    assertBroken(Promise.COUNTED);
  }

  @Test
  void anIncrementMayBeRefusedWithNoFaultButThenMustNotCount() {
    story.increment(1).ending(Outcome.REFUSED);
    assertBroken(Promise.TRUTHFUL);
    story.count--;
    assertBroken();
  }

  @Test
  void aRefusedIncrementExcusesNoOtherRefusal() {
    story.increment(1).ending(Outcome.REFUSED);
    story.count--;
    story.write(1, A).ending(Outcome.REFUSED).undone();
    assertBroken(Promise.QUIET);
  }

  @Test
  void aSectionThatAnOverflowLeftUnsaved() {
    story.overflow(1, A).undone();
    assertBroken(Promise.SOUND);
  }

  @Test
  void aLostParcel() {
    story.offer(1);
    story.queue.clear();
    assertBroken(Promise.QUEUED);
  }

  @Test
  void aParcelMayGoWithANodeThatDiedTakingIt() {
    story.take(2, story.offer(1)).ending(Outcome.UNFINISHED).seen = List.of();
    assertBroken();
  }

  @Test
  void aParcelTakenTwice() {
    Step offer = story.offer(1);
    story.take(2, offer);
    story.take(3, offer);
    assertBroken(Promise.QUEUED);
  }

  @Test
  void aParcelThatOvertakes() {
    story.offer(1);
    story.take(2, story.offer(3));
    assertBroken(Promise.QUEUED);
  }

  @Test
  void aParcelThatArrivesThoughItsOfferGaveUp() {
    story.offer(1).ending(Outcome.ABANDONED);
    assertBroken(Promise.TRUTHFUL);
  }

  @Test
  void aParcelThatLacksAPart() {
    story.open(1, empty(0));
    assertBroken(Promise.INTACT);
  }

  @Test
  void noFaultExcusesACollectedObject() {
    story.endanger(1);
    story.open(1, empty(0)).ending(Outcome.COLLECTED);
    assertBroken(Promise.INTACT, Promise.QUIET);
  }

  @Test
  void aWaiterThatSleepsThroughItsSignal() {
    story.await(1, Kind.WAIT_LIMIT);
    assertBroken(Promise.WOKEN);
  }

  @Test
  void aLostAcknowledgedWrite() {
    story.write(1, A).undone();
    assertBroken(Promise.SAVED);
  }

  @Test
  void aWriteAppliedTwice() {
    long id = story.write(1, A).id;
    story.ledgers.get(A).add(id);
    assertBroken(Promise.ONCE);
  }

  @Test
  void aWriteThatNobodySent() {
    story.ledgers.get(A).add(77L);
    assertBroken(Promise.ONCE);
  }

  @Test
  void aWriteInTheWrongLedger() {
    story.ledgers.get(B).add(story.write(1, A).id);
    assertBroken(Promise.ONCE);
  }

  @Test
  void halfADeadNodesTransfer() {
    story.write(1, A, B).ending(Outcome.UNFINISHED);
    story.ledgers.get(B).clear();
    assertBroken(Promise.WHOLE);
  }

  @Test
  void aDeadNodesTransferMayBeSavedOrNot() {
    story.write(1, A, B).ending(Outcome.UNFINISHED);
    story.write(2, A, B).ending(Outcome.UNFINISHED).undone();
    assertBroken();
  }

  @Test
  void aBalanceThatMissedItsBatch() {
    story.write(1, A);
    story.balances.put(A, 0L);
    assertBroken(Promise.WHOLE);
  }

  @Test
  void aReaderSeesHalfATransfer() {
    story.watch(2, story.write(1, A, B).in(A), empty(B));
    assertBroken(Promise.WHOLE);
  }

  @Test
  void aReaderSeesHalfATransferBeneathALaterWrite() {
    story.write(1, A, B);
    story.watch(2, story.write(1, A).in(A));
    story.watch(2, empty(B));
    assertBroken(Promise.WHOLE);
  }

  @Test
  void aThreadMissesItsOwnWrite() {
    story.write(1, A);
    story.watch(1, empty(A));
    assertBroken(Promise.WHOLE);
  }

  @Test
  void aStaleReadUnderALock() {
    story.write(1, A);
    story.read(2, empty(A));
    assertBroken(Promise.FRESH);
  }

  @Test
  void aReadUnderALockMissesWhatAnotherThreadSaw() {
    story.watch(2, story.write(1, A).ending(Outcome.UNFINISHED).in(A));
    story.read(3, empty(A));
    assertBroken(Promise.FRESH);
  }

  @Test
  void aReadMayMissAWriteThatItOverlaps() {
    Step write = story.write(1, A);
    story.read(2, empty(A)).span = write.span;
    assertBroken();
  }

  @Test
  void anUnknownOutcomeIsDecidedAfterItsThreadsNextCall() {
    story.endanger(1);
    story.pass(Story.TIMEOUT);
    story.write(1, A).ending(Outcome.OUTCOME_UNKNOWN);
    story.read(1, empty(B));
    story.read(2, empty(A));
    assertBroken(Promise.FRESH);
  }

  @Test
  void aReaderSeesAWriteThatIsThenDropped() {
    story.watch(2, story.write(1, A).ending(Outcome.UNFINISHED).undone().in(A));
    assertBroken(Promise.CLEAN);
  }

  @Test
  void aHolderMaySeeADroppedWriteOnlyIfItFailsToo() {
    story.endanger(1);
    Step dropped = story.write(1, A).ending(Outcome.LEASE_EXPIRED).undone();
    story.read(1, dropped.in(A)).ending(Outcome.REFUSED);
    assertBroken();
    story.read(1, dropped.in(A));
    assertBroken(Promise.CLEAN);
  }

  @Test
  void anUnlockedReadMayLagByALeaseAndNoMore() {
    story.write(1, A);
    story.pass(Duration.ofMillis(2900));
    story.watch(2, empty(A));
    assertBroken();
    story.pass(Duration.ofMillis(200));
    story.watch(2, empty(A));
    assertBroken(Promise.RECENT);
  }

  @Test
  void noFaultExcusesAnOlderUnlockedRead() {
    story.write(1, A);
    story.endanger(2);
    story.pass(Duration.ofSeconds(8));
    story.watch(2, empty(A));
    assertBroken(Promise.RECENT);
  }

  @Test
  void aFaultExcusesNoStaleReadUnderALock() {
    story.write(1, A);
    story.endanger(2);
    story.read(2, empty(A));
    assertBroken(Promise.FRESH);
  }

  @Test
  void aSnapshotShowsTwoMomentsAsUnlockedReadsMay() {
    Step transfer = story.write(1, A, B);
    story.watch(2, empty(A), transfer.in(B)).span = transfer.span;
    assertBroken();
    story.snapshot(3, empty(A), transfer.in(B)).span = transfer.span;
    assertBroken(Promise.WHOLE);
  }

  @Test
  void aSnapshotMissesWhatWasSavedBeforeIt() {
    story.write(1, A);
    story.snapshot(2, empty(A));
    assertBroken(Promise.FRESH);
  }

  @Test
  void anAbandonedWriteTakesEffect() {
    story.write(1, A).ending(Outcome.ABANDONED);
    assertBroken(Promise.TRUTHFUL);
  }

  @Test
  void twoWritersBuildOnTheSameVersion() {
    Step first = story.write(1, A);
    Step second = story.write(2, A);
    second.span = first.span;
    second.seen = first.seen;
    assertBroken(Promise.EXCLUSIVE);
  }

  @Test
  void twoAcceptedWritersHeldTheLockAtOnce() {
    Step first = story.write(1, A);
    story.write(2, A).held = first.held;
    assertBroken(Promise.EXCLUSIVE);
  }

  @Test
  void aLedgerChangesUnderItsHolder() {
    Step write = story.write(1, A);
    story.read(2, empty(A), write.in(A)).span = write.span;
    assertBroken(Promise.EXCLUSIVE);
  }

  @Test
  void aTokenFalls() {
    story.write(1, A).token = 6;
    story.write(2, A).token = 5;
    assertBroken(Promise.FENCED);
  }

  @Test
  void aRefusedHolderSharesItsSuccessorsToken() {
    story.endanger(1);
    story.write(1, A).ending(Outcome.LEASE_EXPIRED).undone().token = 5;
    story.write(2, A).token = 5;
    assertBroken(Promise.FENCED);
  }

  @Test
  void anEntryIsTakenTwice() {
    Step put = story.swap(1, Kind.PUT);
    story.swap(2, Kind.REMOVE);
    story.entry = put.id;
    assertBroken(Promise.ENTRIES);
  }

  @Test
  void anEntryIsTakenBeforeItIsPut() {
    Step remove = story.swap(2, Kind.REMOVE);
    remove.seen = List.of(story.swap(1, Kind.PUT).in(Story.KEY));
    story.entry = Call.NOBODY;
    assertBroken(Promise.ENTRIES);
  }

  @Test
  void aDeadNodeExplainsOneMissingEntryButNotTwo() {
    story.swap(1, Kind.PUT);
    story.swap(2, Kind.REMOVE).ending(Outcome.UNFINISHED);
    assertBroken();
    story.swap(1, Kind.PUT);
    story.entry = Call.NOBODY;
    assertBroken(Promise.ENTRIES);
  }

  @Test
  void aLateChangeIsAccepted() {
    story.endanger(1);
    story.write(1, A).ending(Outcome.LEASE_EXPIRED);
    assertBroken(Promise.TRUTHFUL);
  }

  @Test
  void aFailedPutTakesEffect() {
    story.endanger(1);
    story.swap(1, Kind.PUT).ending(Outcome.LEASE_EXPIRED);
    assertBroken(Promise.TRUTHFUL);
  }

  @Test
  void anOuterReleaseMayFailAfterTheInnerSaved() {
    story.endanger(1);
    story.write(1, A, B).outcome = Outcome.LEASE_EXPIRED;
    assertBroken();
  }

  @Test
  void anExceptionWithNoFault() {
    story.read(1).ending(Outcome.LEASE_EXPIRED);
    assertBroken(Promise.QUIET);
  }

  @Test
  void anExceptionOnANodeThatTheFaultSpared() {
    story.endanger(2);
    story.read(1).ending(Outcome.LEASE_EXPIRED);
    assertBroken(Promise.QUIET);
  }

  @Test
  void anExceptionAfterTheFaultIsOver() {
    story.endanger(1);
    story.pass(Duration.ofMinutes(2));
    story.read(1).ending(Outcome.LEASE_EXPIRED);
    assertBroken(Promise.QUIET);
  }

  @Test
  void aCallGivesUpBeforeTheTimeout() {
    story.endanger(1);
    story.read(1).ending(Outcome.UNAVAILABLE);
    assertBroken(Promise.QUIET);
  }

  @Test
  void noFaultExcusesAnUnexpectedException() {
    story.endanger(1);
    story.read(1).ending(Outcome.UNEXPECTED);
    assertBroken(Promise.QUIET);
  }

  @Test
  void aWriteIsAcknowledgedWithNoStripe() {
    story.blackOut(1);
    story.write(1, A);
    assertBroken(Promise.REFUSING);
  }

  @Test
  void readsGoOnWithNoStripeForALeaseAndNoMore() {
    story.blackOut(1);
    story.watch(1, empty(A));
    assertBroken();
    story.pass(Duration.ofSeconds(3));
    story.watch(1, empty(A));
    assertBroken(Promise.REFUSING);
  }

  @Test
  void aTimedPollThatFindsNothingWithNoStripeHasBeenServed() {
    story.blackOut(1);
    story.pass(Duration.ofSeconds(3));
    story.takeNothing(1, Kind.QUEUE_LIMIT);
    assertBroken(Promise.REFUSING);
  }

  @Test
  void aTimedPollMayThrowOnceItsStripeIsAway() {
    story.blackOut(1);
    story.takeNothing(1, Duration.ofSeconds(3)).ending(Outcome.UNAVAILABLE);
    assertBroken();
  }

  @Test
  void butNotAsSoonAsItFallsSilent() {
    story.blackOut(1);
    story.takeNothing(1, Kind.QUEUE_LIMIT).ending(Outcome.UNAVAILABLE);
    assertBroken(Promise.QUIET);
  }

  @Test
  void aTransferIsAcknowledgedWithOneOfItsStripesDown() {
    story.blackOutStripeOfA(1);
    story.write(1, A, B);
    assertBroken(Promise.REFUSING);
  }

  @Test
  void onlyReadsOfTheStripeThatIsDownMustStop() {
    story.blackOutStripeOfA(1);
    story.pass(Duration.ofSeconds(3));
    story.watch(1, empty(B));
    assertBroken();
    story.watch(1, empty(B), empty(A));
    assertBroken(Promise.REFUSING);
  }

  @Test
  void aCallerOfAnotherStripeStallsOnceTheLeaseHasLapsed() {
    story.blackOutStripeOfA(1);
    story.write(1, B);
    assertBroken(Promise.SPARED);
    story.pass(Duration.ofSeconds(3));
    story.write(1, B);
    assertBroken();
  }

  @Test
  void aCallerOfAnotherStripeFails() {
    story.blackOutStripeOfA(1);
    story.pass(Duration.ofSeconds(3));
    story.write(1, B);
    story.write(1, B).ending(Outcome.LEASE_EXPIRED).undone();
    assertBroken(Promise.SPARED);
  }

  @Test
  void theReportNamesTheCallAndWhatWasNotTried() {
    long id = story.write(1, A).undone().id;
    assertThat(story.verdicts().lines())
        .anyMatch(line -> line.matches("BROKEN +1 cases +saved .*"))
        .anyMatch(line -> line.contains("WRITE " + id))
        .anyMatch(line -> line.matches("untried +0 cases +refusing .*"));
    assertBroken(Promise.SAVED);
  }

  private void assertBroken(Promise... promises) {
    Verdicts verdicts = story.verdicts();
    assertThat(verdicts.broken()).as("%s", verdicts.lines()).containsExactly(promises);
  }
}
