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

  @Test
  void withoutTheMissedInvalidationsALockShowsAnOldCopy() {
    assertBreaks(
        Promise.ACQUIRER_SEES_EARLIER_RELEASES.name(),
        new Cut("stripe.commit.LatestChanges", "forEachSince", "accept", NOTHING),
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
        new Cut("stripe.copies.KeptCopies", "outdate", "remove", false),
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
        "aCoverWhoseRecallWasLostIsNotKept"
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
    Cut cut = new Cut("node.engine.core.Resumption", "onWelcome", "forEachUnsettled", NOTHING);
    String story = "anObjectThatAPartCreatedWhileTheLinkWasDownIsNotKept";

    assertThatThrownBy(
            () -> new Sabotage(SECOND_LEVEL, cut).play(KeptCopyScenariosTest.class, story))
        .hasMessageContaining("the new object is followed");
  }

  private static void assertBreaks(String message, Cut cut, String story) {
    assertThatThrownBy(() -> new Sabotage(cut).play(KeptCopyScenariosTest.class, story))
        .hasMessageContaining(message);
  }
}
