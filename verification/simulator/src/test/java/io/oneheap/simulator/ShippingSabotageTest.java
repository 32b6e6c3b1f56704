package io.oneheap.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.simulator.trace.Promise;
import org.junit.jupiter.api.Test;

/** Switches off one safeguard of shipped sections at a time, as {@link SabotageTest} does. */
class ShippingSabotageTest {
  private static final int SEEDS = 1000;

  @Test
  void withoutTheCarriedDraftsABatchIsNotWhole() throws Exception {
    assertBreaks(
        Promise.NEVER_NEW_THEN_OLD,
        new Sabotage.Cut("node.engine.delegation.RunBatches", "prepare", "lay", Sabotage.NOTHING));
  }

  @Test
  void withoutCheckingACarriedDraftsBaseAnUpdateIsLost() throws Exception {
    assertBreaks(
        Promise.NO_LOST_UPDATE,
        new Sabotage.Cut("node.engine.delegation.CarriedDrafts", "lay", "isAsBased", true));
  }

  @Test
  void withoutThePinTwoWritersReplaceOneVersion() {
    assertStoryBreaks(
        "aCallerThatGivesUpKeepsItsLocksClosedUntilTheAnswer",
        Promise.ONE_WRITER.name(),
        new Sabotage.Cut("node.engine.delegation.Calls", "await", "pin", Sabotage.NOTHING));
  }

  @Test
  void unlessTheFirstAnswerWinsASectionTakesEffectTwice() {
    assertStoryBreaks(
        "aRunThatComesAfterItsCallWasDeclinedHasNoEffect",
        Promise.CALLED_ONCE.name(),
        new Sabotage.Cut("stripe.commit.SavedState", "checkPremises", "admits", true));
  }

  @Test
  void withoutItsReceiptACallerIsRefusedOverItsOwnWrites() {
    assertStoryBreaks(
        "aCallerMayOverwriteWhatItsSectionWrote",
        "never saw",
        new Sabotage.Cut("node.engine.conflicts.ObjectCheck", "isAllowed", "cover", false));
  }

  @Test
  void unlessItsCopiesStayAWaitingCallFetchesThem() {
    assertStoryBreaks(
        "callsThatWaitInALongQueueKeepTheCopiesThatCameWithThem",
        "but was",
        new Sabotage.Cut("node.engine.delegation.CallExecutors", "tick", "longestWait", 0L));
  }

  @Test
  void unlessItsVersionIsCheckedARunSeesHalfOfABatch() throws Exception {
    Sabotage sabotage =
        new Sabotage(new Sabotage.Cut("node.engine.sections.Lanes", "served", "showsAgain", true));

    assertThatThrownBy(
            () ->
                sabotage.play(
                    RunLaneScenariosTest.class, "aCallThatHasSeenHalfOfABatchSeesTheOtherHalf"))
        .hasMessageContaining("but was");
  }

  private static void assertBreaks(Promise promise, Sabotage.Cut cut) throws Exception {
    assertThat(new Sabotage(cut).firstBreach(promise, SEEDS)).contains(promise.name());
  }

  private static void assertStoryBreaks(String story, String message, Sabotage.Cut cut) {
    assertThatThrownBy(() -> new Sabotage(cut).play(ShippingScenariosTest.class, story))
        .hasMessageContaining(message);
  }
}
