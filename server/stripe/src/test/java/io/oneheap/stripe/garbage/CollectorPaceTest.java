package io.oneheap.stripe.garbage;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.stripe.settings.GarbageSettings;
import org.junit.jupiter.api.Test;

class CollectorPaceTest {
  private static final long GIB = 1L << 30;
  private static final int USUAL = GarbageSettings.DEFAULTS.slicesPerTick();

  private final CollectorPace pace = new CollectorPace(GarbageSettings.DEFAULTS, 8 * GIB, GIB);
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

  private void beginSecondCycle(long usedBytes) {
    pace.ended(usedBytes, 0, 0);
    pace.began(usedBytes, 0);
  }

  private int slicesWhenBusy(long usedBytes) {
    return pace.slices(usedBytes, ++stamp);
  }
}
