package io.oneheap.runtime.shipping;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BackoffTest {
  private final Backoff backoff = new Backoff(0);

  @Test
  void aCrowdThatFailsTogetherSkipsNothing() {
    int round = backoff.round();
    IntStream.range(0, 50).forEach(thread -> backoff.failed(round));

    assertThat(backoff.skips()).isFalse();
  }

  @Test
  void whatKeepsFailingIsStillTriedNowAndThen() {
    IntStream.range(0, 50).forEach(attempt -> backoff.failed(backoff.round()));

    assertThat(IntStream.range(0, 2000).takeWhile(call -> backoff.skips())).hasSize(1024);
  }
}
