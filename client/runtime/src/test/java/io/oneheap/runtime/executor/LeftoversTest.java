package io.oneheap.runtime.executor;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LeftoversTest {
  private long seconds;

  @Test
  void aRunThatNoNodeTakesIsTriedEverMoreRarely_andFailsAfterAnHour() {
    Leftovers leftovers = new Leftovers(() -> SECONDS.toNanos(seconds));
    Leftovers.Key run = new Leftovers.Key(1, 2);
    List<Long> tries = new ArrayList<>();
    for (boolean isLeft = true; isLeft && seconds < 10_000; seconds += 3) {
      if (!leftovers.isResting(run)) {
        tries.add(seconds);
        isLeft = leftovers.leave(run);
      }
    }
    assertThat(tries).containsExactly(0L, 15L, 60L, 240L, 960L, 3600L);
  }
}
