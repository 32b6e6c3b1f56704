package io.oneheap.bench.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.bench.workload.RequestClass;
import io.oneheap.bench.workload.Workload.Client;
import io.oneheap.cluster.Await;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;

class RunTest {
  @Test
  void openLoopTimesFromWhenDueAndCountsWhatItNeverServed() throws InterruptedException {
    List<Second> reports =
        runOneSecond(
            100,
            () -> {
              Await.sleep(Duration.ofMillis(100));
              return RequestClass.READ;
            });

    Histogram served = new Histogram(2);
    reports.forEach(second -> second.servedMicros().values().forEach(served::add));
    assertThat(served.getTotalCount()).isLessThan(25);
    assertThat(served.getTotalCount() + reports.get(1).unserved()).isEqualTo(100);
    assertThat(served.getMaxValue()).as("includes the wait for a thread").isGreaterThan(1_000_000);
  }

  @Test
  void exceptionsAreCountedByName() throws InterruptedException {
    List<Second> reports =
        runOneSecond(
            1,
            () -> {
              throw new IllegalStateException("expected by this test");
            });

    assertThat(reports)
        .extracting(Second::exceptions)
        .containsExactlyInAnyOrder(Map.of("IllegalStateException", 1L), Map.of());
  }

  /** Returns the reports as the driver reads them. */
  private static List<Second> runOneSecond(double rate, Client client) throws InterruptedException {
    List<String> lines = new ArrayList<>();
    new Run(new Meter(() -> Usage.NONE), Thread::new, System.currentTimeMillis(), 1, 0)
        .execute(List.of(client), rate, List.of(), second -> lines.add(Messages.write(second)));
    return lines.stream().map(line -> Messages.read(line, Second.class)).toList();
  }
}
