package io.oneheap.systemtests.speed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Heap;
import io.oneheap.cluster.Await;
import io.oneheap.junit.Pending;
import io.oneheap.junit.Task;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Times the executor at fixed rates, first empty and then with many tasks waiting. */
@SuppressWarnings("FutureReturnValueIgnored")
class ExecutorTimings {
  private static final int NODES = Integer.getInteger("nodes", 2);
  private static final int THREADS = 32;
  private static final int WAITING = Integer.getInteger("waiting", 300_000);
  private static final int SECONDS_EACH = Integer.getInteger("seconds", 10);
  private static final String RATES = System.getProperty("rates", "1000,5000,15000");
  private static final int LOADED_IN_A_BODY = 250;
  private static final int LOADED_IN_A_CALL = 250_000;

  /** A node's own record of how late each run began. */
  private static final Queue<Long> LATE_MILLIS = new ConcurrentLinkedQueue<>();

  @RegisterExtension static final TestCluster CLUSTER = Stopwatch.cluster();

  /** Each run writes to the heap. */
  private static final class SeatHold implements Runnable {
    private final long dueMillis;
    private int expiries;

    SeatHold(long delayMillis) {
      dueMillis = System.currentTimeMillis() + delayMillis;
    }

    @Override
    public void run() {
      long late = System.currentTimeMillis() - dueMillis;
      assertThat(++expiries).isOne();
      LATE_MILLIS.add(late);
    }
  }

  @Test
  void print() {
    List<TestNode> nodes = Stream.generate(() -> Stopwatch.node(CLUSTER)).limit(NODES).toList();
    for (int delayMillis : new int[] {0, 4000}) {
      measure(nodes, 3000, delayMillis); // For the compilers.
    }
    System.out.println(
        "| Waiting | Delay | Offered | Scheduled a second | Call, median | Late, median | p99 | Most |");
    printRows(nodes, 0);
    long start = System.nanoTime();
    for (int loaded = 0; loaded < WAITING; loaded += LOADED_IN_A_CALL) {
      int count = Math.min(LOADED_IN_A_CALL, WAITING - loaded) / NODES;
      onEach(nodes, heap -> load(heap, count));
    }
    System.out.printf("Scheduled %,d in %.1f s%n", WAITING, (System.nanoTime() - start) / 1e9);
    printRows(nodes, WAITING);
    long firstNanos =
        Stopwatch.node(CLUSTER)
            .call(
                heap -> Stopwatch.once(i -> heap.executor("holds").submit(new SeatHold(0)).get()));
    System.out.println("A new node's first task took " + Stopwatch.text(firstNanos));
  }

  private static void printRows(List<TestNode> nodes, int waiting) {
    for (String rate : RATES.split(",", -1)) {
      for (int delayMillis : new int[] {0, 5000}) {
        String figures = measure(nodes, Integer.parseInt(rate), delayMillis);
        System.out.printf("| %,d | %d s | %s | %s |%n", waiting, delayMillis / 1000, rate, figures);
      }
    }
  }

  private static String measure(List<TestNode> nodes, int rate, int delayMillis) {
    long start = System.nanoTime();
    int share = rate / NODES;
    int seconds = SECONDS_EACH;
    long[] calls = sorted(onEach(nodes, heap -> schedule(heap, share, seconds, delayMillis)));
    double taken = (System.nanoTime() - start) / 1e9;
    Await.within(
        Duration.ofMinutes(2),
        () ->
            onEach(nodes, heap -> LATE_MILLIS.size()).stream().mapToInt(each -> each).sum()
                >= calls.length);
    long[] late = sorted(onEach(nodes, heap -> takeLateness()));
    assertThat(late.length).isEqualTo(calls.length);
    return "%,.0f | %s | %d ms | %d ms | %d ms"
        .formatted(
            calls.length / taken,
            Stopwatch.text(calls[calls.length / 2]),
            late[late.length / 2],
            late[late.length * 99 / 100],
            late[late.length - 1]);
  }

  /** Returns the time of each call. A thread that falls behind its pace goes flat out. */
  private static long[] schedule(Heap heap, int rate, int seconds, int delayMillis)
      throws InterruptedException {
    ScheduledExecutorService executor = heap.executor("holds");
    Queue<Long> times = new ConcurrentLinkedQueue<>();
    long start = System.nanoTime();
    long end = start + SECONDS.toNanos(seconds);
    long gap = SECONDS.toNanos(1) / rate;
    inThreads(
        THREADS,
        thread -> {
          for (long next = start + thread * gap;
              next < end && System.nanoTime() < end;
              next += THREADS * gap) {
            LockSupport.parkNanos(next - System.nanoTime());
            long before = System.nanoTime();
            executor.schedule(new SeatHold(delayMillis), delayMillis, MILLISECONDS);
            times.add(System.nanoTime() - before);
          }
        });
    return times.stream().mapToLong(each -> each).toArray();
  }

  /** Schedules tasks for one to two hours from now. */
  private static boolean load(Heap heap, int count) throws InterruptedException {
    ScheduledExecutorService executor = heap.executor("holds");
    Runnable body =
        () -> {
          long delay = 3_600_000 + ThreadLocalRandom.current().nextLong(3_600_000);
          for (int i = 0; i < LOADED_IN_A_BODY; i++) {
            executor.schedule(new SeatHold(delay + i), delay + i, MILLISECONDS);
          }
        };
    inThreads(
        4,
        thread -> {
          for (int i = 0; i < count / 4; i += LOADED_IN_A_BODY) {
            heap.atomically(List.of(heap.lock(UUID.randomUUID().toString())), body);
          }
        });
    return true;
  }

  private static long[] takeLateness() {
    long[] late = LATE_MILLIS.stream().mapToLong(each -> each).toArray();
    LATE_MILLIS.clear();
    return late;
  }

  private static void inThreads(int count, IntConsumer work) throws InterruptedException {
    List<Thread> threads =
        IntStream.range(0, count).mapToObj(i -> new Thread(() -> work.accept(i))).toList();
    threads.forEach(Thread::start);
    for (Thread thread : threads) {
      thread.join();
    }
  }

  private static <T> List<T> onEach(List<TestNode> nodes, Task<T> task) {
    return nodes.stream().map(node -> node.submit(task)).toList().stream()
        .map(Pending::get)
        .toList();
  }

  private static long[] sorted(List<long[]> parts) {
    return parts.stream().flatMapToLong(Arrays::stream).sorted().toArray();
  }
}
