package io.oneheap.simulator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.simulator.Sabotage.Cut;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Cuts out each rule of early hand-offs, and sees that its story then fails. */
class HandOffSabotageTest {
  private static final String HAND_OFFS = "stripe.locks.EarlyHandOffs";
  private static final String GRANTS = "node.engine.locks.Grants";
  private static final String WINDOW = "node.engine.commit.Window";

  static Stream<Arguments> cuts() {
    return Stream.of(
        breaks(
            "aBatchThatOnlyTheActiveHasIsShownToNobody",
            new Cut("stripe.log.Appender", "settle", "held", Long.MAX_VALUE)),
        breaks("aBatchThatTheStripeWillRefuseIsNotShown", new Cut(HAND_OFFS, "judge", "are", true)),
        breaks(
            "aBatchBehindAnotherChangeToItsObjectIsNotShown",
            new Cut("stripe.commit.UnsavedBatches", "chainOf", "meet", false)),
        breaks(
            "onlyTheNextHolderSeesTheBatchAndNoReleaseReturnsAheadOfItsSave",
            new Cut(
                "node.engine.commit.HeldBatches", "onInherited", "onInherited", Sabotage.NOTHING)),
        breaks(
            "anHeirResizesAnInheritedListAndPassesBothBatchesOn",
            new Cut("node.engine.commit.Batches", "publish", "haveInherited", false)),
        breaks(
            "anHeirWithAnUnsavedChangeToTheSameObjectWaitsForTheSave",
            new Cut(GRANTS, "onInherited", "pin", Sabotage.NOTHING)),
        breaks(
            "aLockThatAnHeirLeavesUnchangedStaysUntilTheBatchIsSaved",
            new Cut(GRANTS, "mayLeave", "isInherited", false)),
        breaks(
            "aSectionThatSawABatchWhichAPowerCutHasLostThrows",
            new Cut("stripe.session.NodeMessages", "reliedOn", "stillHas", true)),
        breaks(
            "aPowerCutAfterTheSaveFailsNoHeirThatHasYetToHearOfIt",
            new Cut("stripe.session.NodeMessages", "reliedOn", "stillHas", false)),
        breaks(
            "anHeirThatExpiresUnheardIsToldThatItsBatchIsSaved",
            new Cut(WINDOW, "isLoggedBehind", "anyMatch", false)),
        breaks(
            "anUnsharedLockExcusesNoWriteOverAnInheritedChange",
            new Cut(
                "node.engine.conflicts.LocalLockCheck",
                "isChangedElsewhere",
                "hasInherited",
                false)),
        Arguments.of(
            StripeHandOffScenariosTest.class,
            "aWriterThatHasLetGoDoesNotResendALostBatch",
            new Cut("node.engine.commit.HeldBatches", "onHeld", "relyOn", Sabotage.NOTHING)));
  }

  private static Arguments breaks(String scenario, Cut cut) {
    return Arguments.of(EarlyHandOffScenariosTest.class, scenario, cut);
  }

  @ParameterizedTest(name = "{1}")
  @MethodSource("cuts")
  void aStoryFailsWithoutItsRule(Class<? extends Story> stories, String scenario, Cut cut)
      throws Exception {
    Sabotage sabotage = new Sabotage(cut);

    assertThatThrownBy(() -> sabotage.play(stories, scenario)).isInstanceOf(AssertionError.class);
  }
}
