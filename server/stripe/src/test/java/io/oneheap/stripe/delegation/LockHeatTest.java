package io.oneheap.stripe.delegation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.LongToIntFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LockHeatTest {
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final int LOCKS = 50;

  private final LockHeat heat = new LockHeat();
  private long nowNanos;

  @Test
  void amongFewLocksTheSecondOfferMakesOneHot() {
    run(lock -> lock <= 3 ? 2 : lock == 7 ? 50 : 0);

    assertThat(hotLocks()).containsExactly(1L, 2L, 3L, 7L);
  }

  @Test
  void amongManyOnlyTheBusiestStayHot() {
    run(lock -> (int) lock);

    assertThat(hotLocks()).hasSize(16).startsWith(35L).endsWith(50L);
  }

  @Test
  void everyLockThatWouldHaveAQueueIsHot() {
    run(lock -> 100 + (int) lock);

    assertThat(hotLocks()).hasSize(LOCKS);
  }

  @Test
  void aQuietLockIsHotOnceItHasAQueue() {
    run(lock -> (int) lock);

    heat.offered(2, true, nowNanos);

    assertThat(hotLocks()).startsWith(2L, 35L);
  }

  @Test
  void theSecondOfferIsEnoughAgainOnceTheCrowdHasGone() {
    run(lock -> (int) lock);
    run(lock -> lock == 1 ? 2 : 0);

    assertThat(hotLocks()).containsExactly(1L);
  }

  private void run(LongToIntFunction offersPerSecond) {
    for (int second = 0; second < 5; second++) {
      for (long lock = 1; lock <= LOCKS; lock++) {
        for (int offer = 0; offer < offersPerSecond.applyAsInt(lock); offer++) {
          heat.offered(lock, false, nowNanos);
        }
      }
      nowNanos += SECOND_NANOS;
      heat.tick(nowNanos);
    }
  }

  private List<Long> hotLocks() {
    return LongStream.rangeClosed(1, LOCKS).filter(heat::isHot).boxed().toList();
  }
}
