package io.oneheap.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.simulator.trace.Promise;
import org.junit.jupiter.api.Test;

/** Switches off one safeguard of moments at a time, and sees that the random runs catch it. */
class MomentSabotageTest {
  private static final int SEEDS = 2000;

  @Test
  void withoutPinningACallShowsPartOfABatch() throws Exception {
    assertBreaks(
        Promise.MOMENT_IS_ONE_STATE,
        "node.engine.moments.Moments",
        "moveOn",
        "isUnchangedSince",
        true);
  }

  @Test
  void withoutTheServersPastAMomentShowsTheLatestVersion() throws Exception {
    assertBreaks(
        Promise.MOMENT_IS_ONE_STATE, "stripe.moments.PastReader", "isAsNow", "lastStamp", 0L);
  }

  @Test
  void withoutANewMomentAnAcquirerMissesAnEarlierRelease() throws Exception {
    assertBreaks(
        Promise.ACQUIRER_SEES_EARLIER_RELEASES,
        "node.engine.sections.Sections",
        "enter",
        "restartMoment",
        Sabotage.NOTHING);
  }

  private static void assertBreaks(
      Promise promise, String className, String method, String callee, Object result)
      throws Exception {
    Sabotage sabotage = new Sabotage(new Sabotage.Cut(className, method, callee, result));
    assertThat(sabotage.firstBreach(promise, SEEDS)).contains(promise.name());
  }
}
