package io.oneheap.simulator;

import static io.oneheap.simulator.Sabotage.NOTHING;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.simulator.Sabotage.Cut;
import io.oneheap.simulator.trace.Promise;
import org.junit.jupiter.api.Test;

/** Switches off one safeguard of the list of holders at a time. A lock then has two holders. */
class KnownGrantSabotageTest {
  @Test
  void aGrantLeavesAheadOfItsEntry() {
    assertBreaks(
        new Cut("stripe.locks.LockTable", "isListed", "reserve", true),
        "aGrantLeavesOnlyOnceAMirrorHasItsEntry");
  }

  @Test
  void aGrantRestsOnAnEntryThatIsBeingStruckOff() {
    assertBreaks(
        new Cut("stripe.locks.Reservations", "reserve", "containsKey", false),
        "soDoesOneWhoseEntryIsBeingStruckOff");
  }

  @Test
  void aBlanketEndsWithNoEntriesForWhatItCovered() {
    assertBreaks(
        new Cut("stripe.locks.Reservations", "endPeriod", "addElements", NOTHING),
        "aMissingNodeHoldsUpOnlyItsOwnLock");
  }

  @Test
  void aCreatorIsListedBehindItsBatch() {
    assertBreaks(
        new Cut("stripe.locks.Reservations", "claimedNew", "append", NOTHING),
        "aCreatorIsListedAheadOfTheBatchThatSharesItsObject");
  }

  @Test
  void aCheckInListsNoNewObject() {
    assertBreaks(
        new Cut("stripe.session.NodeMessages", "claim", "claimedNew", NOTHING),
        "soIsOneWhoseClaimComesInACheckIn");
  }

  @Test
  void aSnapshotLacksTheEntries() {
    assertBreaks(
        new Cut("stripe.listing.HolderList", "chunks", "addEntries", NOTHING),
        "aServerThatLoadedASnapshotHasTheList");
  }

  @Test
  void aBlanketIsNotHeeded() {
    assertBreaks(
        new Cut("stripe.listing.Listing", "conflictsWith", "covers", false),
        "aNodeThatTakesManyFreeLocksWaitsForNoEntryOfTheirKind");
  }

  @Test
  void theListIsTrustedAfterAVoteOfAllThree() {
    assertBreaks(
        new Cut("stripe.locks.Reservations", "<init>", "isWhole", true),
        "aVoteOfAllThreeMayHaveLostAnEntry");
  }

  @Test
  void onlyTheViewThatAllThreeElectedHasDoubts() {
    assertBreaks(
        new Cut("stripe.locks.Reservations", "isWhole", "isWrittenBy", true),
        "aViewThatDiesBeforeItLogsItsDoubtIsNotTrusted");
  }

  @Test
  void aTargetLogsNoDoubt() {
    assertBreaks(
        new Cut("stripe.moves.TenureExchange", "take", "doubt", NOTHING),
        "aTargetThatFailsOverStillAwaitsTheHolderOfAMovedLock");
  }

  @Test
  void aTargetForgetsTheGrantsThatItsSourceNames() {
    assertBreaks(
        new Cut("stripe.locks.MovedGrants", "add", "setEntry", NOTHING),
        "afterAMoveAMissingNodeHoldsUpOnlyItsOwnLock");
  }

  private static void assertBreaks(Cut cut, String story) {
    assertThatThrownBy(() -> new Sabotage(cut).play(KnownGrantScenariosTest.class, story))
        .hasMessageContaining(Promise.ONE_WRITER.name());
  }
}
