package io.oneheap.stripe.delegation;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SpeculationRestsTest {
  private static final long LOCK = 1;

  private boolean isCrowded;
  private final SpeculationRests rests = new SpeculationRests(lock -> isCrowded);
  private long nowNanos;

  @Test
  void aNestedSectionMayBeRefusedMoreOftenThanAnOutermostOne() {
    assertThat(restAfterTrial(false, 15)).isZero();
    assertThat(restAfterTrial(true, 45)).isZero();
    assertThat(restAfterTrial(false, 25)).isEqualTo(4);
  }

  @Test
  void restsGrowUntilATrialSucceeds() {
    for (int seconds : new int[] {4, 16, 64, 64}) {
      assertThat(restAfterTrial(true, 60)).isEqualTo(seconds);
      assertThat(restAfter(seconds)).isZero();
    }
    assertThat(restAfterTrial(true, 10)).isZero();
    assertThat(restAfterTrial(true, 60)).isEqualTo(4);
  }

  @Test
  void aCrowdedLockHasNoTrial() {
    restAfterTrial(false, 100);

    isCrowded = true;
    assertThat(restAfter(4)).isEqualTo(16);
    isCrowded = false;
    assertThat(restAfter(16)).isZero();
  }

  private long restAfterTrial(boolean isNested, int percentRefused) {
    for (int run = 0; run < 1000; run++) {
      rests.count(LOCK, isNested, run % 100 < percentRefused);
    }
    return restAfter(1);
  }

  private long restAfter(int seconds) {
    nowNanos += SECONDS.toNanos(seconds);
    rests.tick(nowNanos);
    return NANOSECONDS.toSeconds(rests.nanosLeft(LOCK));
  }
}
