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

  /** In this run a node agrees to one move, and misses another stripe's with the same tenure. */
  @Test
  void twoSourcesMayUseTheSameTenure() {
    assertThat(RandomRun.runWithNoLag(5_310_900_000_646L, 3)).containsKey("partitions move");
  }

  /** In this run a new stripe stops serving for a moment, as another is added during a check-in. */
  @Test
  void aStripeThatPausesItsServiceForgetsTheConnectionsThatItCloses() {
    assertThat(RandomRun.runWithNoLag(5_410_900_003_697L, 2)).isNotEmpty();
  }

  /**
   * In this run a call begins before a new stripe has welcomed the node, and reads what moves
   * there.
   */
  @Test
  void aNewStripeThatOwnsNothingCostsNoMoment() {
    assertThat(RandomRun.runWithNoLag(5_310_900_010_656L, 1)).containsKey("partitions move");
  }
}
