package io.oneheap.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A quick fixed set of the seeds in which partitions move. */
class RandomMovesTest {
  private static final int SEEDS = 24;

  @Test
  void everySeedKeepsThePromises() {
    long moves = 0;
    for (int index = 0; index < SEEDS; index++) {
      long seed = RandomRun.FIRST_WITH_MOVES + index;
      int stripes = 1 + index % 3;
      try {
        moves += RandomRun.run(seed, stripes, null).getOrDefault("partitions move", 0L);
      } catch (RuntimeException e) {
        throw new AssertionError(SimulatorMain.explain(seed, stripes), e);
      }
    }
    assertThat(moves).isGreaterThan(SEEDS / 3);
  }
}
