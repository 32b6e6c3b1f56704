package io.oneheap.simulator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.simulator.trace.Promise;
import org.junit.jupiter.api.Test;

/** Switches off one safeguard of speculation at a time, as {@link SabotageTest} does. */
class SpeculationSabotageTest {
  @Test
  void withoutTheCheckOfItsReadsASeatIsSoldTwice() {
    assertStoryBreaks(
        "aSeatThatHasChangedIsRefusedAndTakenAgainWithTheCallersDrafts",
        Promise.ONE_WRITER,
        new Sabotage.Cut("store.batch.ReadCheck", "holds", "visit", Sabotage.NOTHING));
  }

  @Test
  void withoutItsAdditionsASaleIsLost() {
    assertStoryBreaks(
        "aPausedNodeHoldsUpNoSeat",
        Promise.NO_LOST_UPDATE,
        new Sabotage.Cut("store.batch.ReadCheck", "changesNow", "isEmpty", true));
  }

  @Test
  void unlessAGrantBlocksItALockIsNotExclusive() {
    assertStoryBreaks(
        "nothingIsSavedWhileAnotherNodeIsInsideTheLock",
        Promise.ONE_WRITER,
        new Sabotage.Cut("stripe.session.NodeMessages", "takeLock", "lendToBatch", true));
  }

  @Test
  void unlessItKeepsTheLockTheNextHolderMissesIt() {
    assertStoryBreaks(
        "theLockPassesOnOnlyOnceTheSpeculationIsSaved",
        Promise.ONE_WRITER,
        new Sabotage.Cut("stripe.session.NodeMessages", "takeLock", "lendToBatch", true));
  }

  @Test
  void ifItCountsAsItsNodesOwnChangeAnUpdateIsLost() {
    assertStoryBreaks(
        "aWriteUnderTheWrongLockDoesNotReplaceItsOwnNodesAddition",
        Promise.NO_LOST_UPDATE,
        new Sabotage.Cut("stripe.commit.SavedState", "speculate", "disown", Sabotage.NOTHING));
  }

  @Test
  void unlessItsOwnNodesCopiesAreOutdatedItsThreadMissesIt() {
    assertStoryBreaks(
        "aPausedNodeHoldsUpNoSeat",
        Promise.NEVER_NEW_THEN_OLD,
        new Sabotage.Cut(
            "stripe.session.Results", "speculationSaved", "outdateWritten", Sabotage.NOTHING));
  }

  @Test
  void withoutTheBarALateDecidingPartTakesEffectAfterItsAbort() {
    var cut = new Sabotage.Cut("stripe.commit.SavedState", "part", "isTicketBarred", false);
    String story = "aDecidingPartThatComesAfterTheQuestionIsRefused";

    assertThatThrownBy(() -> new Sabotage(cut).play(StripeSpeculationScenariosTest.class, story))
        .hasMessageContaining(Promise.CALLED_ONCE.name());
  }

  @Test
  void unlessItsReadsAreReservedAWriterGetsInBeforeTheOutcome() throws ClassNotFoundException {
    var earlierNode =
        new Sabotage.Cut(
            "node.engine.delegation.Speculations", "send", "isOnlyReadElsewhere", false);
    var cut =
        new Sabotage.Cut(
            "stripe.commit.BatchLogger", "logPart", "withReads", new Sabotage.Argument(0));
    String story = "whatItHasOnlyReadOnAnotherStripeStaysUntilTheOutcome";
    new Sabotage(earlierNode).play(StripeSpeculationScenariosTest.class, story);

    assertThatThrownBy(
            () -> new Sabotage(earlierNode, cut).play(StripeSpeculationScenariosTest.class, story))
        .hasMessageContaining("is done");
  }

  private static void assertStoryBreaks(String story, Promise promise, Sabotage.Cut cut) {
    assertThatThrownBy(() -> new Sabotage(cut).play(SpeculationScenariosTest.class, story))
        .hasMessageContaining(promise.name());
  }
}
