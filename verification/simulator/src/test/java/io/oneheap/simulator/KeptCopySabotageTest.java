package io.oneheap.simulator;

import static io.oneheap.simulator.Sabotage.NOTHING;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.simulator.Sabotage.Cut;
import io.oneheap.simulator.trace.Promise;
import org.junit.jupiter.api.Test;

/** Switches off one safeguard of kept copies at a time, and sees that a story notices. */
class KeptCopySabotageTest {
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
  void aCoverThatTheNewActiveLacksShowsHalfABatch() {
    assertBreaks(
        Promise.NEVER_NEW_THEN_OLD.name(),
        new Cut("stripe.copies.Covers", "adopt", "addAll", NOTHING),
        "aKeptCoverIsRecalledByTheNewActive");
  }

  @Test
  void unlessTheActiveObjectsARecalledCoverStays() {
    assertBreaks(
        "the recalled cover",
        new Cut("stripe.copies.KeptCopies", "follow", "forEachInRun", NOTHING),
        "aCoverWhoseRecallWasLostIsNotKept");
  }

  @Test
  void unlessTheNodeGivesItUpANewObjectPassesForFollowed() {
    assertBreaks(
        "the new object is followed",
        new Cut("node.engine.core.Resumption", "onWelcome", "forEachUnsettled", NOTHING),
        "anObjectThatAPartCreatedWhileTheLinkWasDownIsNotKept");
  }

  private static void assertBreaks(String message, Cut cut, String story) {
    assertThatThrownBy(() -> new Sabotage(cut).play(KeptCopyScenariosTest.class, story))
        .hasMessageContaining(message);
  }
}
