package io.oneheap.stripe.garbage;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.stripe.settings.GarbageSettings;
import org.junit.jupiter.api.Test;

class CollectorPaceTest {
  private static final long GIB = 1L << 30;
  private static final int USUAL = GarbageSettings.DEFAULTS.slicesPerTick();

  private final CollectorPace pace =
      new CollectorPace(GarbageSettings.DEFAULTS, 8 * GIB, GIB, () -> false);
  private long stamp;

  @Test
  void aBusyStripeCollectsOnlyAsFastAsItsStoreGrows() {
    beginSecondCycle(GIB);
    assertThat(slicesWhenBusy(GIB)).isOne();
    assertThat(slicesWhenBusy(GIB + GIB / 8)).isBetween(2, USUAL);
    assertThat(slicesWhenBusy(2 * GIB)).isEqualTo(3 * USUAL);
    assertThat(slicesWhenBusy(GIB)).as("while it frees").isEqualTo(3 * USUAL);
  }

  @Test
  void aViewsFirstCycleAnIdleStripeAndAFullStoreGoAtTheUsualSpeed() {
    assertThat(slicesWhenBusy(GIB)).isEqualTo(USUAL);
    beginSecondCycle(GIB);
    assertThat(pace.slices(GIB, stamp)).isEqualTo(USUAL);
    beginSecondCycle(7 * GIB);
    assertThat(slicesWhenBusy(7 * GIB)).isEqualTo(USUAL);
  }

  @Test
  void aViewsFirstCycleGivesWayToHeavyLoad() {
    assertThat(pace.slices(GIB, stamp + 500)).isOne();
  }

  @Test
  void batchesThatLeaveTheGraphAloneMakeCyclesRare() {
    long restNanos = GarbageSettings.DEFAULTS.restNanos();
    assertThat(pace.isDueAfter(restNanos, GIB, false)).isFalse();
    assertThat(pace.isDueAfter(0, GIB, true)).isTrue();
    assertThat(pace.isDueAfter(9 * restNanos, GIB, false)).isTrue();
  }

  @Test
  void aCycleThatReplacesAnotherStartsAtOnceAndAtItsSpeed() {
    beginSecondCycle(GIB);
    int reached = slicesWhenBusy(GIB + GIB / 8);

    assertThat(pace.isDueAfter(0, GIB + GIB / 8, true)).isTrue();
    pace.began(GIB + GIB / 8, 0);
    assertThat(slicesWhenBusy(GIB + GIB / 8)).isEqualTo(reached);
    assertThat(pace.hasOutgrownMarks()).isFalse();
    pace.began(2 * GIB, 0);
    assertThat(pace.hasOutgrownMarks()).isTrue();
  }

  @Test
  void onlyGrowthInTheCycleItselfOrAFullStoreEndsItsWaitForMoments() {
    beginSecondCycle(GIB);
    pace.began(3 * GIB, ++stamp);
    assertThat(pace.awaitsMoments(4 * GIB)).isTrue();
    assertThat(pace.awaitsMoments(5 * GIB)).isFalse();

    pace.began(7 * GIB, ++stamp);
    assertThat(pace.awaitsMoments(7 * GIB)).isFalse();
  }

  @Test
  void aStoreAtTwoThirdsActsOnceAnEighthOfItsRoomIsGone() {
    long used = 16 * GIB / 3;
    long eighth = (8 * GIB - used) / 8;
    pace.ended(used, 0, eighth / 2);
    assertThat(pace.gainBytes(used)).isZero();
    assertThat(pace.isDueAfter(0, used + eighth / 2, true)).isFalse();

    pace.ended(used, 0, eighth);
    assertThat(pace.gainBytes(used)).isEqualTo(eighth);
    assertThat(pace.isDueAfter(0, used + eighth, true)).isTrue();
  }

  @Test
  void aNewActiveMakesUpForLostCyclesOnceItHasSettled() {
    pace.takeOver(GIB / 4);
    assertThat(pace.isDueAfter(0, GIB, true)).isTrue();
    pace.began(GIB, 0);
    assertThat(pace.slices(GIB, 500)).isOne();

    pace.tick(GarbageSettings.DEFAULTS.restNanos(), 0);
    assertThat(pace.slices(GIB, 1_000)).isEqualTo(3 * USUAL);
    beginSecondCycle(GIB);
    assertThat(pace.slices(GIB, 1_500)).isOne();
  }

  private void beginSecondCycle(long usedBytes) {
    pace.ended(usedBytes, 0, 0);
    pace.began(usedBytes, 0);
  }

  private int slicesWhenBusy(long usedBytes) {
    return pace.slices(usedBytes, ++stamp);
  }
}
