package io.oneheap.systemtests.faults;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.HeapUnavailableException;
import io.oneheap.cluster.Await;
import io.oneheap.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class LongLeaseIT {
  private static BlockingQueue<String> jobs;

  @RegisterExtension
  final TestCluster cluster =
      new TestCluster(
          spec -> spec.withStripes(1).withSize(1).withArguments(any -> List.of("--lease=60s")));

  @Test
  void aTimedCallDoesNotWaitForTheLeaseToLapse() {
    var node = cluster.node();
    node.run(heap -> jobs = heap.root("jobs", () -> new LinkedBlockingQueue<>()));
    cluster.servers().active().kill();

    var poller =
        node.start(
            heap ->
                assertThatThrownBy(LongLeaseIT::pollUntilRefused)
                    .isInstanceOf(HeapUnavailableException.class));

    assertThat(Await.within(Duration.ofSeconds(40), poller::isDone)).isTrue();
    poller.get();
  }

  private static void pollUntilRefused() throws InterruptedException {
    while (true) {
      assertThat(jobs.poll(50, MILLISECONDS)).isNull();
    }
  }
}
