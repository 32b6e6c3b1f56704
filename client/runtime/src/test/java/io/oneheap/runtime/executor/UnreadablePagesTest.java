package io.oneheap.runtime.executor;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnreadablePagesTest {
  private long seconds;

  @Test
  void aPageThatComesBackEveryFewSecondsIsLookedAtEverMoreRarely() {
    UnreadablePages pages = new UnreadablePages(() -> SECONDS.toNanos(seconds));
    List<Long> looks = new ArrayList<>();
    for (; seconds < 4000; seconds += 3) {
      if (pages.through(1) < 7) {
        looks.add(seconds);
        pages.note(1, 7);
      }
    }
    assertThat(looks)
        .containsExactly(0L, 3L, 6L, 12L, 24L, 48L, 96L, 192L, 384L, 768L, 1536L, 2496L, 3456L);
    assertThat(pages.through(2)).as("another page").isNegative();
  }
}
