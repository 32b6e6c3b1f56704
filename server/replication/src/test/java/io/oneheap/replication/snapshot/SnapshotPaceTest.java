package io.oneheap.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SnapshotPaceTest {
  private static final long MIB = 1 << 20;
  private static final long MILLI = 1_000_000;

  private final SnapshotPace pace = new SnapshotPace(200 * MIB, 0, 0);

  @ParameterizedTest
  @CsvSource({"0, false, 200", "5, false, 40", "20, false, 80", "100, false, 200", "5, true, 200"})
  void aBusyLogSlowsItToWhatIsNeeded(long logMibPerSecond, boolean isAwaited, long mibPerSecond) {
    long made = 0;
    for (long millis = 1; millis <= 10_000; millis++) {
      long position = logMibPerSecond * MIB * millis / 1000;
      made = (long) pace.dueBytes(millis * MILLI, position, made, 0, isAwaited);
    }

    assertThat(made / 10 / MIB).isBetween(mibPerSecond - 1, mibPerSecond);
  }

  @Test
  void oldVersionsDoNotPileUpWhileAFullPaceWouldDrainThem() {
    long made = 0;
    for (long millis = 1; millis <= 30_000; millis++) {
      long kept = Math.max(0, 150 * MIB * millis / 1000 - made);
      made = (long) pace.dueBytes(millis * MILLI, 5 * MIB * millis / 1000, made, kept, false);
      assertThat(kept).isLessThan(130 * MIB);
    }
  }

  @Test
  void aStallIsNotMadeUpFor() {
    assertThat(pace.dueBytes(1000 * MILLI, 0, 0, 0, false)).isLessThanOrEqualTo(2.0 * MIB);
  }
}
