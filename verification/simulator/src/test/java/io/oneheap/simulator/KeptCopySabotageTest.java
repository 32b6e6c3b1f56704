package io.oneheap.simulator;

import static io.oneheap.simulator.Sabotage.NOTHING;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.simulator.Sabotage.Cut;
import io.oneheap.simulator.trace.Promise;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Switches off one safeguard of kept copies at a time, and sees that a story notices. */
class KeptCopySabotageTest {
  private static final Cut SECOND_LEVEL =
      new Cut("node.engine.core.Resumption", "checkIn", "level", 2);
  private static final Cut NOT_GIVEN_UP =
      new Cut("node.engine.core.Resumption", "onWelcome", "forEachUnsettled", NOTHING);
  private static final Cut NO_MISSED_INVALIDATIONS =
      new Cut("stripe.commit.LatestChanges", "forEachSince", "accept", NOTHING);

  @Test
  void withoutTheMissedInvalidationsALockShowsAnOldCopy() {
    assertBreaks(
        Promise.ACQUIRER_SEES_EARLIER_RELEASES.name(),
        NO_MISSED_INVALIDATIONS,
        "anInvalidationThatDiedWithTheActiveIsRepeated");
  }

  @Test
  void unlessPartsAreNotedALockShowsAnOldCopy() {
    assertBreaks(
        Promise.ACQUIRER_SEES_EARLIER_RELEASES.name(),
        new Cut("stripe.commit.SavedState", "part", "add", NOTHING),
        "soIsThatOfAPart");
  }

  @Test
  void unlessAnUnnamedCopyIsInvalidatedALockShowsItsOldVersion() {
    assertBreaks(
        Promise.ACQUIRER_SEES_EARLIER_RELEASES.name(),
        new Cut("stripe.copies.KeptCopies", "outdate", "forEachPassing", NOTHING),
        "aCopyThatIsYetToBeNamedIsInvalidated");
  }

  @Test
  void aLimitAheadOfTheNamesShowsHalfABatch() {
    assertBreaks(
        Promise.NEVER_NEW_THEN_OLD.name(),
        new Cut("stripe.session.NodeSession", "tellCoverLimit", "areIncomplete", false),
        "aCoverThatIsYetToBeNamedDoesNotCount");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "afterAFailoverALookUpAndAChangeNeedNoFetchGrantOrCatchUp",
        "anInvalidationThatDiedWithTheActiveIsRepeated",
        "aKeptCoverIsRecalledByTheNewActive",
        "aCoverWhoseRecallWasLostIsNotKept",
        "aWriterWhoseRecallWasLostSucceeds"
      })
  void belowTheThirdLevelNamesWithinTheCheckInDoAsWell(String story) throws Exception {
    new Sabotage(SECOND_LEVEL).play(KeptCopyScenariosTest.class, story);
  }

  @Test
  void thereACheckInThatWasCutShortGivesUpCopies() throws Exception {
    new Sabotage(SECOND_LEVEL).play(CheckInScenariosTest.class, "andFewCopiesIfItNamesThem");
  }

  @Test
  void aCoverThatTheNewActiveLacksShowsHalfABatch() {
    assertBreaks(
        Promise.NEVER_NEW_THEN_OLD.name(),
        new Cut("stripe.copies.Covers", "adopt", "addFree", new Sabotage.Argument(1)),
        "aKeptCoverIsRecalledByTheNewActive");
  }

  @Test
  void unlessTheActiveObjectsARecalledCoverStays() {
    assertBreaks(
        "the recalled cover",
        new Cut("stripe.copies.Covers", "adoptChecked", "forEachInRun", NOTHING),
        "aCoverWhoseRecallWasLostIsNotKept");
  }

  @Test
  void unlessTheNodeGivesItUpANewObjectPassesForFollowed() {
    assertThatThrownBy(() -> playNewObject(SECOND_LEVEL, NOT_GIVEN_UP))
        .hasMessageContaining("the new object is followed");
  }

  /** There the check-in's filter has the new object, so the active invalidates it as well. */
  @Test
  void atTheThirdLevelEitherOfTwoSafeguardsPreventsThat() throws Exception {
    playNewObject(NOT_GIVEN_UP);
    playNewObject(NO_MISSED_INVALIDATIONS);

    assertThatThrownBy(() -> playNewObject(NOT_GIVEN_UP, NO_MISSED_INVALIDATIONS))
        .hasMessageContaining("the new object is followed");
  }

  private static void playNewObject(Cut... cuts) throws Exception {
    new Sabotage(cuts)
        .play(KeptCopyScenariosTest.class, "anObjectThatAPartCreatedWhileTheLinkWasDownIsNotKept");
  }

  private static void assertBreaks(String message, Cut cut, String story) {
    assertThatThrownBy(() -> new Sabotage(cut).play(KeptCopyScenariosTest.class, story))
        .hasMessageContaining(message);
  }
}
