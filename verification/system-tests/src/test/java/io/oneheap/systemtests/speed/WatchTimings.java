package io.oneheap.systemtests.speed;

import static io.oneheap.systemtests.speed.Stopwatch.once;
import static io.oneheap.systemtests.speed.Stopwatch.text;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Heap;
import io.oneheap.cluster.Await;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Times a hot object's writers with and without watchers, the delay to a call, and many watches.
 */
class WatchTimings {
  private static final int MANY = Integer.getInteger("watches", 10_000);
  private static final int ROUNDS = 5;
  private static final int HOT_ROUNDS = 18;
  private static final int SAMPLES = 200;

  @RegisterExtension static final TestCluster CLUSTER = Stopwatch.cluster();

  // Each node's own.
  private static final List<AutoCloseable> WATCHES = new ArrayList<>();
  private static final Queue<Long> DELAYS = new ConcurrentLinkedQueue<>();
  private static final AtomicLong SHOWN = new AtomicLong();

  static final class Train {
    final long[] seats = new long[16];
    long sold;

    /** On Linux, all processes have the same monotonic clock. */
    long changedAtNanos;

    synchronized void sell() {
      seats[(int) (sold++ % seats.length)]++;
    }
  }

  @Test
  void print() {
    List<TestNode> writers = Stream.generate(() -> Stopwatch.node(CLUSTER)).limit(2).toList();
    List<TestNode> watchers = Stream.generate(() -> Stopwatch.node(CLUSTER)).limit(3).toList();
    watchedRate(writers, watchers, 20); // For the compilers.
    for (int round = 0; round < HOT_ROUNDS; round++) {
      System.out.printf(
          "Changes a second: %,d unwatched, %,d with 3 watching nodes%n",
          rate(writers, 2), watchedRate(writers, watchers, 2));
    }
    timeMany(writers.get(0), watchers.get(0));
    timeDelay(writers.get(0), watchers.get(0));
  }

  private static Train hot(Heap heap) {
    return heap.root("hot", Train::new);
  }

  private static Train[] many(Heap heap) {
    return heap.root("many", () -> Stream.generate(Train::new).limit(MANY).toArray(Train[]::new));
  }

  private static long watchedRate(List<TestNode> writers, List<TestNode> watchers, int seconds) {
    watchers.forEach(node -> node.run(WatchTimings::watchHot));
    long rate = rate(writers, seconds);
    watchers.forEach(node -> node.run(WatchTimings::endOnceShown));
    return rate;
  }

  private static void watchHot(Heap heap) {
    Train train = hot(heap);
    WATCHES.add(heap.watch(train, () -> SHOWN.set(Arrays.stream(train.seats.clone()).sum())));
  }

  private static void endOnceShown(Heap heap) throws Exception {
    Train train = hot(heap);
    long sold = heap.snapshot(() -> train.sold);
    assertThat(Await.within(Duration.ofMinutes(1), () -> SHOWN.get() == sold)).isTrue();
    WATCHES.remove(0).close();
  }

  private static long rate(List<TestNode> writers, int seconds) {
    List<Pending<Long>> threads =
        IntStream.range(0, 16)
            .mapToObj(i -> writers.get(i % 2).<Long>submit(heap -> sell(hot(heap), seconds)))
            .toList();
    return threads.stream().mapToLong(Pending::get).sum() / seconds;
  }

  private static long sell(Train train, int seconds) {
    long sales = 0;
    long end = System.nanoTime() + Duration.ofSeconds(seconds).toNanos();
    for (; System.nanoTime() < end; sales++) {
      train.sell();
    }
    return sales;
  }

  private static void timeMany(TestNode writer, TestNode watcher) {
    writer.run(WatchTimings::many);
    System.out.println(watcher.<String>call(WatchTimings::watchMany));
    for (int round = 0; round < ROUNDS; round++) {
      long saved = writer.call(heap -> once(i -> change(many(heap), MANY)));
      long[] delays = watcher.call(heap -> takeDelays(MANY));
      System.out.printf(
          "One batch changes all: saved in %s, last call at %s, %d threads%n",
          text(saved), text(delays[MANY - 1]), watcher.<Integer>call(heap -> Thread.activeCount()));
    }
  }

  private static String watchMany(Heap heap) {
    Train[] trains = many(heap);
    Stream.of(trains).forEach(train -> Stopwatch.sink = train.seats[0]);
    long bytes = usedBytes();
    long start = System.nanoTime();
    for (Train train : trains) {
      WATCHES.add(heap.watch(train, () -> noteDelay(train.changedAtNanos)));
    }
    return "%,d watches of cached objects: begun in %s, %d bytes each"
        .formatted(MANY, text(System.nanoTime() - start), (usedBytes() - bytes) / MANY);
  }

  private static void noteDelay(long sinceNanos) {
    DELAYS.add(System.nanoTime() - sinceNanos);
  }

  private static long usedBytes() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  private static void timeDelay(TestNode writer, TestNode watcher) {
    double[] saves = new double[SAMPLES];
    for (int i = 0; i < SAMPLES; i++) {
      saves[i] = writer.<Long>call(heap -> once(any -> change(many(heap), 1)));
      Await.sleep(Duration.ofMillis(40));
      int calls = i + 1;
      watcher.run(heap -> Await.within(Duration.ofMinutes(1), () -> DELAYS.size() >= calls));
    }
    long[] delays = watcher.call(heap -> takeDelays(SAMPLES));
    System.out.printf(
        "From a write to its read in a call: median %s, p99 %s. The write alone: %s%n",
        text(delays[SAMPLES / 2]), text(delays[SAMPLES * 99 / 100]), text(Stopwatch.median(saves)));
  }

  private static int change(Train[] trains, int count) {
    synchronized (trains) {
      long now = System.nanoTime();
      for (int i = 0; i < count; i++) {
        trains[i].changedAtNanos = now;
      }
    }
    return count;
  }

  private static long[] takeDelays(int count) {
    assertThat(Await.within(Duration.ofMinutes(1), () -> DELAYS.size() >= count)).isTrue();
    long[] sorted = DELAYS.stream().mapToLong(Long::longValue).sorted().toArray();
    DELAYS.clear();
    return sorted;
  }
}
