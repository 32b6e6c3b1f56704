package io.oneheap.stripe.delegation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HolderLoadsTest {
  private static final int NODES = 4;

  private final HolderLoads loads = new HolderLoads();
  private long nowNanos;
  private int moves;

  @Test
  void locksThatOneNodeHasGatheredSpreadAndThenStay() {
    int[] offers = {1200, 600, 400, 300, 240, 200};
    int[] holders = new int[offers.length];

    run(20, offers, holders);
    int movesSoFar = moves;
    run(20, offers, holders);

    int[] load = new int[NODES];
    for (int lock = 0; lock < offers.length; lock++) {
      load[holders[lock]] += offers[lock];
    }
    assertThat(load).contains(1200).doesNotContain(0);
    assertThat(moves).isEqualTo(movesSoFar);
  }

  @Test
  void aNodesOnlyHotLockStays() {
    run(10, new int[] {50_000}, new int[1]);

    assertThat(moves).isZero();
  }

  @Test
  void ofTwoLocksTheBusierStaysWithItsWarmHolder() {
    int[] holders = new int[2];

    run(10, new int[] {1400, 700}, holders);

    assertThat(holders[0]).isZero();
    assertThat(moves).isOne();
  }

  @Test
  void aLightLoadStays() {
    run(10, new int[] {50, 50, 50}, new int[3]);

    assertThat(moves).isZero();
  }

  private void run(int seconds, int[] offers, int[] holders) {
    for (int second = 0; second < seconds; second++) {
      for (int lock = 0; lock < offers.length; lock++) {
        for (int offer = 0; offer < offers[lock]; offer++) {
          int caller = (holders[lock] + 1 + offer % (NODES - 1)) % NODES;
          if (!loads.staysWith(holders[lock], caller, offers[lock])) {
            holders[lock] = caller;
            moves++;
          }
        }
      }
      nowNanos += 1_000_000_000;
      loads.tick(nowNanos);
    }
  }
}
