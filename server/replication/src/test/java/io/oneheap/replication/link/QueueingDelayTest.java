package io.oneheap.replication.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.replication.base.Timing;
import org.junit.jupiter.api.Test;

class QueueingDelayTest {
  private static final long MILLI = 1_000_000;

  private long clockNanos;
  private final Timing timing = new Timing(() -> clockNanos, 500 * MILLI);
  private final QueueingDelay delay = new QueueingDelay(timing);

  @Test
  void neitherDistanceNorALonePauseIsAQueue() {
    assertThat(afterTrips(30, 30, 90)).isZero();
  }

  @Test
  void itFollowsAQueueThatComesAndGoes() {
    afterTrips(1);
    assertThat(afterTrips(9)).isBetween(5 * MILLI, 6 * MILLI);
    assertThat(afterTrips(1)).isZero();
  }

  @Test
  void aRouteThatStaysLongerIsNoQueueForGood() {
    afterTrips(1);
    assertThat(afterTrips(20)).isPositive();
    for (int seconds = 0; seconds < 130; seconds += 5) {
      afterTrips(20);
      afterTrips(20);
    }
    assertThat(afterTrips(20)).isZero();
  }

  private long afterTrips(long... millis) {
    for (int trip = 0; trip < 100; trip++) {
      clockNanos += 25 * MILLI;
      timing.tick();
      delay.roundTripTook(millis[trip % millis.length] * MILLI);
    }
    return delay.excessNanos();
  }
}
