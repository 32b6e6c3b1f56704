package io.oneheap.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.bench.node.Second;
import io.oneheap.bench.node.Usage;
import io.oneheap.bench.workload.RequestClass;
import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;

class TimelineTest {
  private final Timeline timeline = new Timeline(2, 1);

  @Test
  void missesCountAgainstThePercentilesButAreNoStall() {
    timeline.add(0, second(0, 98, 100, 0));
    timeline.add(0, second(1, 0, 0, 2));

    Latencies latencies = timeline.whole().latencies();
    assertThat(latencies.p50Millis()).isEqualTo(0.1);
    assertThat(latencies.p99Millis()).isGreaterThanOrEqualTo(60_000);
    assertThat(timeline.whole().longestMillis()).isEqualTo(0.1);
    assertThat(timeline.whole().acquisitions()).isEqualTo(2 * 98);
  }

  @Test
  void struckNodeIsNeitherAwaitedNorCounted() {
    timeline.add(0, second(0, 10, 100, 0));
    assertThat(timeline.completeSeconds()).isZero();

    timeline.strike(1);
    assertThat(timeline.completeSeconds()).isEqualTo(1);
    timeline.add(1, second(0, 5, 6_000_000, 0));
    assertThat(timeline.whole().requests()).isEqualTo(10);
    assertThat(timeline.struck().requests()).isEqualTo(5);
  }

  private static Second second(int index, int requests, long micros, long unserved) {
    Histogram served = new Histogram(2);
    served.recordValueWithCount(micros, requests);
    return new Second(
        index,
        Map.of(RequestClass.SEAT, served),
        new Histogram(2),
        new Histogram(2),
        Map.of(),
        unserved,
        Usage.NONE,
        List.of());
  }
}
