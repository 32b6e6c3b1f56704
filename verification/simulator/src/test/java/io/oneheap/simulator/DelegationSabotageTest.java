package io.oneheap.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.simulator.trace.Promise;
import org.junit.jupiter.api.Test;

/** Switches off one safeguard of delegated calls at a time, as {@link SabotageTest} does. */
class DelegationSabotageTest {
  private static final int SEEDS = 1000;

  @Test
  void withoutRefusingASecondAnswerACallTakesEffectTwice() throws Exception {
    assertBreaks(
        Promise.CALLED_ONCE,
        new Sabotage.Cut("stripe.commit.SavedState", "checkPremises", "admits", true));
  }

  @Test
  void withoutTheSaveBeforeACallItsBodyMissesWhatTheCallerWrote() throws Exception {
    assertBreaks(
        Promise.NEVER_NEW_THEN_OLD,
        new Sabotage.Cut("node.engine.delegation.Calls", "call", "saveAll", true));
  }

  private static void assertBreaks(Promise promise, Sabotage.Cut cut) throws Exception {
    assertThat(new Sabotage(cut).firstBreach(promise, SEEDS)).contains(promise.name());
  }
}
