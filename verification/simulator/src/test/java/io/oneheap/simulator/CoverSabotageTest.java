package io.oneheap.simulator;

import static io.oneheap.simulator.Sabotage.NOTHING;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.simulator.Sabotage.Cut;
import io.oneheap.simulator.trace.Promise;
import org.junit.jupiter.api.Test;

/** Switches off one safeguard of covers at a time, and sees that the checker notices. */
class CoverSabotageTest {
  @Test
  void aCoverThatOutlastsItsGrantShowsNewThenOld() {
    assertBreaks(
        Promise.NEVER_NEW_THEN_OLD,
        new Cut("node.object.Lock", "setGranted", "granted", NOTHING),
        "aCoverEndsWithItsGrant");
  }

  @Test
  void withoutTheWaitForARecallTheHolderSeesHalfABatch() {
    assertBreaks(
        Promise.NEVER_NEW_THEN_OLD,
        new Cut("stripe.locks.CoverRecalls", "recall", "send", NOTHING),
        "aWriteUnderAnotherLockWaitsUntilTheHolderHasHeard");
  }

  @Test
  void aNodeThatKeepsARecalledCoverSeesHalfABatch() {
    assertBreaks(
        Promise.NEVER_NEW_THEN_OLD,
        new Cut("node.engine.core.CoverReceiver", "uncovered", "onUncovered", NOTHING),
        "theHolderThenWaitsForTheInvalidation");
  }

  @Test
  void unlessTheClockPassesItsLimitASilentHolderSeesHalfABatch() {
    assertBreaks(
        Promise.NEVER_NEW_THEN_OLD,
        new Cut("stripe.locks.CoverRecalls", "end", "seen", NOTHING),
        "aSilentHolderIsPassedWithinASecond");
  }

  @Test
  void aCoverThatIsToldEarlyHidesABatch() {
    assertBreaks(
        Promise.NEVER_NEW_THEN_OLD,
        new Cut("stripe.copies.Covers", "beginAtFront", "lastGiven", 0L),
        "aCoverIsToldOnlyBehindTheBatchesThatWereAlreadyLogged");
  }

  @Test
  void unlessAnExpiryPassesTheLimitAMomentIsTorn() {
    assertBreaks(
        Promise.MOMENT_IS_ONE_STATE,
        new Cut("stripe.session.Admissions", "expire", "seen", NOTHING),
        "aChangeAfterAnExpiryFallsAfterTheMomentsThatReadUnderTheCover");
  }

  @Test
  void aCoverThatOutlastsAMoveShowsHalfABatch() {
    Cut cut = new Cut("node.engine.core.Handovers", "answerIfDue", "limitCovers", NOTHING);
    String story = "aNodeThatNeverHearsOfTheMoveHasGivenUpItsCovers";

    assertThatThrownBy(() -> new Sabotage(cut).play(MoveScenariosTest.class, story))
        .hasMessageContaining(Promise.NEVER_NEW_THEN_OLD.name());
  }

  @Test
  void unlessACallSuspendsItsCallersCoversTheyVouchForAnOldCopy() {
    Cut cut = new Cut("node.engine.delegation.Calls", "send", "suspendCoverOf", NOTHING);
    String story = "theCallersGrantDoesNotVouchForWhatItsCallHasChanged";

    assertThatThrownBy(() -> new Sabotage(cut).play(StripeCallScenariosTest.class, story))
        .hasMessageContaining("the old copy is covered");
  }

  @Test
  void unlessAChangeIsStampedPastItsCalmAReaderSeesNewThenOld() {
    assertBreaksCalm(
        new Cut("stripe.copies.CalmObjects", "beforeChange", "seen", NOTHING),
        "aSilentReaderHoldsUpNoWriterAndSeesNoOldVersionAfterANewOne");
    assertBreaksCalm(
        new Cut("stripe.copies.CalmObjects", "tick", "seen", NOTHING),
        "anAnnouncementThatIsForgottenStillPutsTheChangeLater");
  }

  @Test
  void soDoesOneThatIgnoresTheAnnouncement() {
    assertBreaksCalm(
        new Cut("node.engine.core.CoverReceiver", "calmEnds", "onCalm", NOTHING),
        "norDoesOneThatHasHeardOnlyTheAnnouncement");
  }

  @Test
  void calmThatIsToldEarlyHidesABatch() {
    assertBreaksCalm(
        new Cut("stripe.copies.CalmObjects", "begin", "lastGiven", 0L),
        "calmIsToldOnlyBehindTheBatchesThatWereAlreadyLogged");
  }

  @Test
  void soDoesACalmThatIsLongOnlyOnTheNodes() {
    assertBreaksCalm(
        new Cut("stripe.session.ActiveView", "lengthenCalmInCrowd", "lengthen", NOTHING),
        "aSilentReaderInACrowdSeesNoOldVersionAfterANewOne");
  }

  private static void assertBreaksCalm(Cut cut, String story) {
    assertThatThrownBy(() -> new Sabotage(cut).play(CalmScenariosTest.class, story))
        .hasMessageContaining(Promise.NEVER_NEW_THEN_OLD.name());
  }

  private static void assertBreaks(Promise promise, Cut cut, String story) {
    assertThatThrownBy(() -> new Sabotage(cut).play(CoverScenariosTest.class, story))
        .hasMessageContaining(promise.name());
  }
}
