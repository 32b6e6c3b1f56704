package io.oneheap.simulator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.simulator.Sabotage.Cut;
import io.oneheap.simulator.trace.Promise;
import org.junit.jupiter.api.Test;

/** Switches off one safeguard across stripes at a time, and sees that its scenario then fails. */
class StripesSabotageTest {
  /** What a scenario says of a thread that should be waiting. */
  private static final String DID_NOT_WAIT = "is done";

  @Test
  void withoutInvalidatingAtTheVoteAReaderSeesHalfABatch() throws Exception {
    assertBreaks(
        Promise.NEVER_NEW_THEN_OLD,
        new Cut("stripe.copies.CopyTracker", "prepared", "outdate", false),
        PartScenariosTest.class,
        "aReaderOfOnePartWaitsForTheOutcomeOfTheOther");
  }

  @Test
  void withoutTheWaitForTheOutcomeAFetchShowsHalfABatch() throws Exception {
    assertBreaks(
        Promise.NEVER_NEW_THEN_OLD,
        new Cut("stripe.copies.CopyTracker", "answer", "isSettled", true),
        PartScenariosTest.class,
        "aReaderOfOnePartWaitsForTheOutcomeOfTheOther");
  }

  @Test
  void withoutHoldingBackABatchOvertakesAPart() throws Exception {
    assertBreaks(
        DID_NOT_WAIT,
        new Cut("stripe.commit.BatchLogger", "batch", "holdsBack", false),
        PartScenariosTest.class,
        "aBatchWaitsForAPartOnItsObjectAndIsStampedAboveIt");
  }

  @Test
  void ifAReturnRidesBehindABatchThatIsTurnedAwayTheLockPassesOn() throws Exception {
    assertBreaks(
        DID_NOT_WAIT,
        new Cut("node.engine.locks.Grants", "mayLeave", "isStriped", false),
        TurnedAwayScenariosTest.class,
        "itsLockStaysOnItsNodeThroughAFailover");
  }

  @Test
  void byStampsAloneABatchThatIsSentAgainLosesAnUpdate() throws Exception {
    assertBreaks(
        "size",
        new Cut(
            "node.engine.commit.TurnedAwayBatches",
            "premisesAgain",
            "replaceAll",
            Sabotage.NOTHING),
        TurnedAwayScenariosTest.class,
        "aBatchThatPassesItHidesNoLostUpdate");
  }

  @Test
  void ifItsNodeDoesNotVouchForItsCopyABatchThatIsSentAgainIsRefused() throws Exception {
    assertBreaks(
        Promise.NO_FAILURE_WITHOUT_CAUSE,
        new Cut("node.engine.commit.TurnedAwayBatches", "premisesAgain", "resizesSaved", false),
        TurnedAwayScenariosTest.class,
        "theBatchesBehindItFollowItWithoutAConflict");
  }

  @Test
  void withoutTheWaitForItsVoteANodeReadsPastIt() throws Exception {
    assertBreaks(
        DID_NOT_WAIT,
        new Cut("node.engine.sections.ObjectAccess", "readBeneathDraft", "mayRead", true),
        PartScenariosTest.class,
        "aNodesOtherThreadsDoNotReadPastItsVote");
  }

  @Test
  void withoutTheWaitForAnotherStripeABatchLeavesTooSoon() throws Exception {
    assertBreaks(
        Promise.NO_FAILURE_WITHOUT_CAUSE,
        new Cut("node.engine.commit.Batches", "encode", "mayLeave", true),
        PartScenariosTest.class,
        "aBatchDoesNotLeaveBehindOneThatAnotherStripeMayRefuse");
  }

  @Test
  void withoutRetellingASavedBatchIsSentAgain() throws Exception {
    assertBreaks(
        Promise.NO_FAILURE_WITHOUT_CAUSE,
        new Cut("stripe.session.Admissions", "welcome", "retell", Sabotage.NOTHING),
        PartScenariosTest.class,
        "aPartThatWasDecidedUnheardIsNotLaidOverACopyThatHasIt");
  }

  @Test
  void withoutALongerWaitASlowLinkAbortsEveryAttempt() throws Exception {
    assertBreaks(
        Promise.PROGRESS,
        new Cut("stripe.resolver.Resolver", "decide", "aborted", Sabotage.NOTHING),
        PartScenariosTest.class,
        "aSlowLinkDoesNotAbortEveryAttempt");
  }

  @Test
  void withoutTheBarALatePartTearsItsBatch() throws Exception {
    assertBreaks(
        Promise.ACQUIRER_SEES_EARLIER_RELEASES,
        new Cut("stripe.commit.SavedState", "part", "removeBar", false),
        ResolverScenariosTest.class,
        "aPartThatArrivesAfterTheQuestionIsRefusedEvenByANewActive");
  }

  @Test
  void aCommitThatIsForgottenEarlyTearsItsBatch() throws Exception {
    assertBreaks(
        Promise.ACQUIRER_SEES_EARLIER_RELEASES,
        new Cut("node.engine.commit.Attempt", "endIfOver", "isOver", true),
        ResolverScenariosTest.class,
        "anExpiryOnOneStripeDoesNotMakeTheOthersForgetACommit");
  }

  @Test
  void withoutTheWaitForItsPartALockPassesOn() throws Exception {
    assertBreaks(
        DID_NOT_WAIT,
        new Cut("stripe.locks.LockTable", "mayGrant", "holdsUp", false),
        ResolverScenariosTest.class,
        "anUndecidedPartHoldsUpItsLockThroughAnExpiryAndAFailover");
  }

  @Test
  void anExpiryThatIsToldEarlyFailsASavedBatch() throws Exception {
    assertBreaks(
        Promise.HONEST_FAILURES,
        new Cut("stripe.session.Admissions", "expired", "involves", false),
        FloorScenariosTest.class,
        "aLockThatIsFreedByAnExpiryTakesTheStampOfItsPart");
  }

  @Test
  void withoutShowingStampsALockComesBackTooLow() throws Exception {
    assertBreaks(
        Promise.ACQUIRER_SEES_EARLIER_RELEASES,
        new Cut("node.engine.link.StripeLink", "send", "afterStamp", new Sabotage.Argument(0)),
        FloorScenariosTest.class,
        "aLockThatACheckInTakesBackTakesTheClock");
  }

  @Test
  void withoutAVersionsStampAThreadSeesNewThenOld() throws Exception {
    assertBreaks(
        Promise.NEVER_NEW_THEN_OLD,
        new Cut("node.section.ReadView", "admits", "raiseFloor", Sabotage.NOTHING),
        FloorScenariosTest.class,
        "aVersionBringsWhatItsWriterHadWritten");
  }

  @Test
  void withoutItsHoldersFloorALockOrdersNothing() throws Exception {
    assertBreaks(
        Promise.ACQUIRER_SEES_EARLIER_RELEASES,
        new Cut("node.engine.locks.Locks", "exit", "raiseStamp", Sabotage.NOTHING),
        FloorScenariosTest.class,
        "soDoesALockThatIsLeftThroughTheEngine");
    assertBreaks(
        Promise.ACQUIRER_SEES_EARLIER_RELEASES,
        new Cut("node.engine.locks.Locks", "exitLane", "floor", 0L),
        FloorScenariosTest.class,
        "aLockBringsWhatItsLastHolderHadSeenThoughItWroteNothing");
  }

  @Test
  void withoutTheCeilingADeposedActiveVouchesForStaleCopies() throws Exception {
    assertBreaks(
        Promise.NEVER_NEW_THEN_OLD,
        new Cut("stripe.commit.Clock", "through", "savedCeiling", Long.MAX_VALUE),
        FloorScenariosTest.class,
        "aDeposedActiveDoesNotVouchForTheStampsOfItsSuccessor");
  }

  @Test
  void withoutCountingAVoteAsAChangeAMomentIsTorn() throws Exception {
    assertBreaks(
        Promise.MOMENT_IS_ONE_STATE,
        new Cut("node.engine.commit.SpanningBatch", "onVote", "mayChange", Sabotage.NOTHING),
        StripeMomentScenariosTest.class,
        "aMomentDoesNotMoveOnPastItsOwnNodesVote");
  }

  @Test
  void withoutTheClaimADeclinedCallAlsoTakesEffect() throws Exception {
    assertBreaks(
        Promise.CALLED_ONCE,
        new Cut("stripe.commit.SavedState", "part", "claim", Sabotage.NOTHING),
        StripeCallScenariosTest.class,
        "aDeclineDoesNotOverrideARunThatIsPrepared");
  }

  @Test
  void withoutTheCheckOfCallersARunWritesUnderALostLock() throws Exception {
    assertBreaks(
        Promise.ONE_WRITER,
        new Cut("stripe.commit.SavedState", "part", "allMatch", true),
        StripeCallScenariosTest.class,
        "aRunIsRefusedIfItsCallerHasExpiredOnTheWalletsStripe");
  }

  @Test
  void withoutItsAnswersStampACallerMissesItsOwnCall() throws Exception {
    // The stamp is used twice, and either use is enough here.
    Cut floor = new Cut("node.engine.delegation.Calls", "await", "raiseFloor", Sabotage.NOTHING);
    Cut wait = new Cut("node.engine.delegation.Calls", "await", "hearsWrittenStripes", true);
    String story = "theAnswerWaitsForEveryStripesVote";

    new Sabotage(wait).play(StripeCallScenariosTest.class, story);
    assertThatThrownBy(() -> new Sabotage(floor, wait).play(StripeCallScenariosTest.class, story))
        .hasMessageContaining(Promise.ACQUIRER_SEES_EARLIER_RELEASES.toString());
  }

  private static void assertBreaks(Object what, Cut cut, Class<? extends Story> type, String story)
      throws ClassNotFoundException {
    Sabotage sabotage = new Sabotage(cut);

    assertThatThrownBy(() -> sabotage.play(type, story)).hasMessageContaining(what.toString());
  }
}
