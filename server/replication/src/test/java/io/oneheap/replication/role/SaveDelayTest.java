package io.oneheap.replication.role;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SaveDelayTest {
  private static final long MILLI = 1_000_000;

  private final SaveDelay delay = new SaveDelay();
  private long position;

  @Test
  void onlyTheTimeBeyondTheQuickestSaveCounts() {
    save(100, 20 * MILLI);
    assertThat(delay.averageNanos()).isZero();
    save(100, 22 * MILLI);
    assertThat(delay.averageNanos()).isBetween(MILLI, 2 * MILLI);
  }

  @Test
  void oneStallCountsForLittle() {
    save(100, MILLI);
    save(1, 5_000 * MILLI);
    assertThat(delay.averageNanos()).isLessThan(MILLI / 2);
  }

  @Test
  void aMoreDistantMirrorComesToCountAsNoDelay() {
    save(100, MILLI);
    save(1_500, 20 * MILLI);
    assertThat(delay.averageNanos()).isLessThan(MILLI / 100);
  }

  private void save(int blocks, long tookNanos) {
    for (int block = 0; block < blocks; block++) {
      delay.sealed(++position, 0);
      delay.saved(position, tookNanos);
    }
  }
}
