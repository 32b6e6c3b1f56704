package io.oneheap.replication.base;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.replication.link.AverageDelay;
import org.junit.jupiter.api.Test;

class TimingTest {
  private static final long SILENCE_NANOS = 500_000_000;

  private long clockNanos;
  private final Timing timing = new Timing(() -> clockNanos, SILENCE_NANOS);

  @Test
  void aLongStretchOfWorkWithNoTickIsNoPeersSilence_andMakesNoDelayNegative() {
    AverageDelay delay = new AverageDelay(timing);
    clockNanos += timing.beatNanos();
    timing.tick();
    delay.sample(SILENCE_NANOS);
    long heardNanos = timing.nowNanos();

    for (int pass = 0; pass < 2000; pass++) {
      clockNanos += 1_000_000;
      timing.advance();
    }
    timing.tick();
    delay.sample(0);

    assertThat(timing.since(heardNanos)).isLessThan(timing.patienceNanos());
    assertThat(delay.nanos()).isNotNegative();
  }
}
