package io.oneheap.systemtests.garbage;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Heap;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Each name is locked once, and never destroyed. The full size is {@code -Dnames=50000000}. */
class LockNamesIT {
  private static final long NAMES = Long.getLong("names", 300_000);
  private static final int ROUNDS = (int) Math.max(3, NAMES / 2_000_000);
  private static final int THREADS = 256;

  /**
   * A leak of 32 bytes a name passes this. A cache that was empty and is full, at 4 MB, does not.
   */
  private static final long SLACK_BYTES = Math.min(16 << 20, NAMES * 20);

  @RegisterExtension
  final TestCluster cluster =
      new TestCluster(spec -> spec.withJvm(spec.jvm().plusOptions(Footprints.EXACT)));

  @Test
  void memoryLevelsOffOnTheNodeAndEveryServer() throws InterruptedException {
    TestNode node =
        cluster.node(
            Footprints.EXACT, "-Doneheap.cache.size=" + (NAMES < 1_000_000 ? "1m" : "16m"));
    long startNanos = System.nanoTime();
    List<Long> first = List.of();
    for (int round = 0; round < ROUNDS; round++) {
      long from = round * NAMES / ROUNDS;
      long until = (round + 1) * NAMES / ROUNDS;
      for (long next = from; next < until; next += 500_000) { // A task has a time limit.
        long begin = next;
        node.run(heap -> lockEach(heap, begin, Math.min(until, begin + 500_000)));
      }
      List<Long> bytes = Footprints.liveBytes(cluster, node);
      System.out.printf(
          Locale.ROOT,
          "%d s, %d names: live KiB of the servers and the node %s, %d grants%n",
          Duration.ofNanos(System.nanoTime() - startNanos).toSeconds(),
          until,
          bytes.stream().map(each -> each >> 10).toList(),
          cluster.servers().active().awaitStatus().contents().grants());
      first = round == 0 ? bytes : first;
      for (int process = 0; process < bytes.size(); process++) {
        assertThat(bytes.get(process)).isLessThan(first.get(process) + SLACK_BYTES);
      }
    }
  }

  private static void lockEach(Heap heap, long from, long until) throws InterruptedException {
    AtomicLong next = new AtomicLong(from);
    AtomicLong done = new AtomicLong();
    List<Thread> threads = new ArrayList<>();
    while (threads.size() < THREADS) {
      Thread thread =
          new Thread(
              () -> {
                for (long name; (name = next.getAndIncrement()) < until; done.incrementAndGet()) {
                  Lock lock = heap.lock("invoice " + name);
                  lock.lock();
                  lock.unlock();
                }
              });
      threads.add(thread);
      thread.start();
    }
    for (Thread thread : threads) {
      thread.join();
    }
    assertThat(done).hasValue(until - from);
  }
}
