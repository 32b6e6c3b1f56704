package io.oneheap.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.simulator.trace.Promise;
import org.junit.jupiter.api.Test;

/** Switches off one safeguard of garbage collection at a time, and sees the garden suffer. */
class GarbageSabotageTest {
  private static final int SEEDS = 3000;

  @Test
  void withoutReportsAHeldObjectIsCollected() throws Exception {
    assertBreaks(
        Promise.KEEPS_LIVE_OBJECTS,
        "stripe.garbage.HeldIdReports",
        "takePiece",
        "keepHeld",
        Sabotage.NOTHING);
  }

  @Test
  void withoutTheCheckOfOldReferencesAMomentReachesCollectedObjects() throws Exception {
    assertBreaks(
        Promise.KEEPS_LIVE_OBJECTS, "stripe.moments.PastReader", "ifUsable", "isGone", false);
  }

  @Test
  void withoutTidyingACachePinsGarbage() throws Exception {
    assertBreaks(
        Promise.FREES_GARBAGE, "node.engine.garbage.GcReporter", "tidy", "pinsGarbage", false);
  }

  @Test
  void ifKeptMarksAreNotToldAgainANewActiveCondemnsLiveObjects() throws Exception {
    Sabotage sabotage =
        new Sabotage(
            new Sabotage.Cut("store.garbage.Marking", "resume", "oweAll", Sabotage.NOTHING));
    Promise promise = Promise.KEEPS_LIVE_OBJECTS;
    assertThat(sabotage.firstBreach(promise, SEEDS, 2)).contains(promise.name());
  }

  @Test
  void soItDoesIfTheyKeepNoListOfWhatTheyTell() throws Exception {
    Sabotage sabotage =
        new Sabotage(new Sabotage.Cut("store.garbage.Marking", "tellOnce", "add", true));
    assertThatThrownBy(
            () ->
                sabotage.play(
                    StripeGarbageScenariosTest.class,
                    "itAlsoTellsWhatWasLinkedWhileTheOtherWasDown"))
        .hasMessageContaining("the object's stamp");
  }

  private static void assertBreaks(
      Promise promise, String className, String method, String callee, Object result)
      throws Exception {
    Sabotage sabotage = new Sabotage(new Sabotage.Cut(className, method, callee, result));
    assertThat(sabotage.firstBreach(promise, SEEDS)).contains(promise.name());
  }
}
