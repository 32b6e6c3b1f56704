package io.oneheap.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Heap;
import io.oneheap.cluster.Await;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.Homes;
import io.oneheap.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A taker that holds a lock of a stripe that is down holds up no other taker. */
class TakersInOutageIT {
  @RegisterExtension final TestCluster cluster = Homes.cluster();

  static final class Leader {}

  @Test
  void theOtherTakerGetsAJob() {
    takeBehindAStalledTaker(false);
  }

  @Test
  void alsoInAFairLine() {
    takeBehindAStalledTaker(true);
  }

  private void takeBehindAStalledTaker(boolean fair) {
    TestNode node = cluster.node();
    node.run(heap -> Homes.on(heap, 0, "jobs", () -> new ArrayBlockingQueue<>(10, fair)));
    node.start(
        heap -> {
          synchronized (Homes.on(heap, 2, "leader", Leader::new)) {
            jobs(heap).take();
          }
        });
    awaitTakers(node, 1);
    Pending<Integer> job = node.submit(heap -> jobs(heap).take());
    awaitTakers(node, 2);
    cluster.servers().active(2).kill();
    Await.sleep(Duration.ofSeconds(4)); // A lease, after which the first taker stalls.

    node.run(heap -> jobs(heap).add(1));

    assertThat(Await.within(Duration.ofSeconds(10), job::isDone)).isTrue();
    assertThat(job.get()).isOne();
  }

  private static void awaitTakers(TestNode node, int count) {
    assertThat(Await.within(Duration.ofMinutes(1), () -> node.call(heap -> takers()) == count))
        .isTrue();
  }

  private static long takers() {
    return Thread.getAllStackTraces().entrySet().stream()
        .filter(thread -> thread.getKey().getState() != Thread.State.RUNNABLE)
        .map(thread -> Stream.of(thread.getValue()).map(StackTraceElement::getMethodName).toList())
        .filter(names -> names.contains("takeFirst"))
        .count();
  }

  private static BlockingQueue<Integer> jobs(Heap heap) {
    return Homes.on(heap, 0, "jobs", () -> null);
  }
}
