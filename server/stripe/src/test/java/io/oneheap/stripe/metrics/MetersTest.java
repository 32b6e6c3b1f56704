package io.oneheap.stripe.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.operator.Durations;
import io.oneheap.protocol.operator.Vitals;
import org.junit.jupiter.api.Test;

class MetersTest {
  @Test
  void aHotLocksCountIsExactAmongManyColdOnes_andEndsWithTheNextPeriod() {
    Contention contention = new Contention(0);
    for (long cold = 2; cold < 100_002; cold++) {
      if (cold % 100 == 2) {
        contention.add(1, 7);
      }
      contention.add(cold, 1);
    }
    contention.tick(Contention.PERIOD_NANOS);
    assertThat(contention.hottest().get(0))
        .isEqualTo(new Vitals.Queued(1, 1000, 7000, Contention.PERIOD_NANOS));
    contention.tick(2 * Contention.PERIOD_NANOS);
    assertThat(contention.hottest()).isEmpty();
  }

  @Test
  void aTimeCountsInTheFirstBucketThatReachesIt() {
    double[] bounds = Durations.bounds();
    for (int i = 0; i < bounds.length - 1; i++) {
      Durations times = new Durations();
      times.add(Math.round(bounds[i] * 1e9), 2);
      times.add(Math.round(bounds[i] * 1e9) + 1, 3);
      assertThat(times.counts()).containsSequence(2, 3);
      assertThat(times.counts()[i]).isEqualTo(2);
    }
  }
}
