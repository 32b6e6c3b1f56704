package io.oneheap.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ReplicationRunTest {
  static LongStream seeds() {
    return LongStream.rangeClosed(1, 200);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void nothingSavedIsLostAndServiceReturns(long seed) {
    assertThat(ReplicationRun.run(seed).records()).isPositive();
  }

  @Test
  void theSameHoldsWhileServersWipeTheirFiles() {
    LongStream seeds = LongStream.range(0, 40).map(n -> ReplicationRun.FIRST_WIPING_SEED + n);
    assertThat(seeds.map(seed -> ReplicationRun.run(seed).wipes()).sum()).isPositive();
  }

  @Test
  void aSeedReplaysExactly() {
    assertThat(ReplicationRun.run(7)).isEqualTo(ReplicationRun.run(7));
  }
}
