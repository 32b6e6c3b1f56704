package io.oneheap.runtime.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BrakeTest {
  private static int[] doublingsAt(int... sizes) {
    Brake brake = new Brake();
    return IntStream.of(sizes).map(size -> brake.doublingsAt(size, 20_000)).toArray();
  }

  @Test
  void itDoublesWhileTheCacheGrows_andEasesAsThatShrinks() {
    assertThat(doublingsAt(30_000, 30_001, 32_501, 40_001, 900_000, 35_001, 30_000))
        .containsExactly(Brake.OFF, 0, 1, 4, 7, 2, Brake.OFF);
  }

  @Test
  void aLoweredLimitBrakesGentlyUnlessWritersStillGain() {
    assertThat(doublingsAt(500_000, 300_000, 305_000)).containsExactly(0, 0, 2);
  }
}
