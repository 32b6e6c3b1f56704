package io.oneheap.simulator;

import static io.oneheap.simulator.Sabotage.NOTHING;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.simulator.Sabotage.Cut;
import io.oneheap.simulator.trace.Promise;
import org.junit.jupiter.api.Test;

/** Switches off one safeguard of moves at a time, and sees that its scenario then fails. */
class MoveSabotageTest {
  @Test
  void withoutTheWaitForDeclarationsALockHasTwoHolders() throws Exception {
    assertBreaks(
        Promise.ONE_WRITER,
        new Cut("stripe.session.Admissions", "handedOver", "awaitCheckIns", NOTHING),
        "aLockStaysWithItsHolderHoweverLateThatDeclaresIt");
  }

  @Test
  void underTheSourcesLeaseAHolderOutlastsItsLock() throws Exception {
    assertBreaks(
        Promise.ONE_WRITER,
        new Cut("node.engine.core.Handovers", "answerIfDue", "endBy", NOTHING),
        "aHolderThatNeverHearsOfTheMoveStopsWithItsLeaseOnTheTarget");
  }

  @Test
  void withoutTheWaitForItsOldResultsANodeShowsABatchTwice() throws Exception {
    assertBreaks(
        Promise.APPLIED_ONCE,
        new Cut("node.engine.core.Handovers", "learn", "withhold", NOTHING),
        "aBatchWhoseNodeMissedTheMoveTakesEffectOnce");
  }

  @Test
  void aLateResultThatIsFoldedInTakesEffectTwice() throws Exception {
    assertBreaks(
        Promise.APPLIED_ONCE,
        new Cut("node.engine.commit.Results", "fold", "onInvalidate", NOTHING),
        "aBatchWhoseNodeMissedTheMoveTakesEffectOnce");
  }

  @Test
  void withoutForwardingAChangeIsLost() throws Exception {
    assertBreaks(
        Promise.ACQUIRER_SEES_EARLIER_RELEASES,
        new Cut("stripe.moves.Outflow", "changed", "addChanges", NOTHING),
        "changesAfterTheCopyFollowIt");
  }

  @Test
  void withoutANewEraTokensFall() throws Exception {
    assertBreaks(
        Promise.TOKENS_RISE,
        new Cut("stripe.moves.TenureExchange", "take", "riseAbove", NOTHING),
        "tokensRiseThoughTheSourceHasHadMoreViews");
  }

  @Test
  void withoutHidingAnEntryIsCountedTwice() throws Exception {
    assertBreaks(
        Promise.APPLIED_ONCE,
        new Cut("store.Transit", "hide", "hide", NOTHING),
        "anEntryIsCountedOnceWhileTwoStripesHaveIt");
  }

  private static void assertBreaks(Promise promise, Cut cut, String story)
      throws ClassNotFoundException {
    Sabotage sabotage = new Sabotage(cut);
    assertThatThrownBy(() -> sabotage.play(MoveScenariosTest.class, story))
        .hasMessageContaining(promise.toString());
  }
}
