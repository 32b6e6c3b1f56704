package io.oneheap.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.simulator.trace.Promise;
import org.junit.jupiter.api.Test;

/** Switches off one part of the check for lost updates at a time, as {@link SabotageTest} does. */
class LostUpdateSabotageTest {
  private static final int SEEDS = 1000;

  @Test
  void withoutTheStripesCheckOneNodeOverwritesAnother() throws Exception {
    assertBreaks(
        Promise.NO_LOST_UPDATE,
        new Sabotage.Cut("stripe.commit.UnconfirmedBatches", "add", "stillHas", true));
  }

  @Test
  void withoutRememberingOutdatedCopiesARefreshHidesAChange() throws Exception {
    assertBreaks(
        Promise.NO_LOST_UPDATE,
        new Sabotage.Cut(
            "node.engine.commit.Batches", "onRefreshed", "refreshed", Sabotage.NOTHING));
  }

  @Test
  void withoutCheckingUnsavedBatchesOneThreadOverwritesAnother() throws Exception {
    assertBreaks(
        Promise.NO_LOST_UPDATE,
        new Sabotage.Cut("node.object.Overlays", "unseen", "changes", false));
  }

  @Test
  void withoutComparingSlotsTwoLocksOnOneObjectCauseARefusal() throws Exception {
    assertBreaks(
        Promise.NO_FAILURE_WITHOUT_CAUSE,
        new Sabotage.Cut("stripe.commit.UnconfirmedBatches", "add", "stillHas", false));
  }

  private static void assertBreaks(Promise promise, Sabotage.Cut... cuts) throws Exception {
    assertThat(new Sabotage(cuts).firstBreach(promise, SEEDS)).contains(promise.name());
  }
}
