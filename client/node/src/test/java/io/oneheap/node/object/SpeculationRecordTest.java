package io.oneheap.node.object;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SpeculationRecordTest {
  private final SpeculationRecord record = new SpeculationRecord();

  @Test
  void oneRefusalInFiveNeverBringsARest() {
    for (int i = 0; i < 1000; i++) {
      record.refused(record.turn(), 0);
      IntStream.range(0, 4).forEach(each -> record.succeeded(record.turn()));
    }
    assertThat(record.isResting(0)).isFalse();
  }

  @Test
  void runsThatAreRefusedTogetherCountOnce() {
    int turn = record.turn();
    IntStream.range(0, 1000).forEach(each -> record.refused(turn, 0));
    assertThat(record.isResting(0)).isFalse();
  }

  @Test
  void restsGrowAndEndAtMultiplesOfTheirLength() {
    long nowNanos = SECONDS.toNanos(1);
    for (int endSeconds : new int[] {4, 16, 64, 128}) {
      for (int i = 0; i < 100 && !record.isResting(nowNanos); i++) {
        record.refused(record.turn(), nowNanos);
      }
      nowNanos = SECONDS.toNanos(endSeconds);
      assertThat(record.isResting(nowNanos - 1)).isTrue();
      assertThat(record.isResting(nowNanos)).isFalse();
    }
  }
}
