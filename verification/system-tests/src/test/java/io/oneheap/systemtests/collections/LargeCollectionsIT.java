package io.oneheap.systemtests.collections;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.oneheap.Heap;
import io.oneheap.NodeStatistics;
import io.oneheap.cluster.Await;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What it costs to use a little of something large, or to walk all of it in a small cache. */
class LargeCollectionsIT {
  private static final int CARTS = 10_000;
  private static final int LINES = 40_000;

  @RegisterExtension static final TestCluster CLUSTER = new TestCluster(spec -> spec.withSize(1));
  private static TestNode writer;
  private static TestNode reader;

  private static final List<Iterator<Line>> OPEN_WALKS = new ArrayList<>();

  static final class Line {
    int pence;

    Line(int pence) {
      this.pence = pence;
    }
  }

  static final class Cart {
    final List<Line> lines = new ArrayList<>(List.of(new Line(1), new Line(2)));

    long total() {
      return lines.get(0).pence + (long) lines.get(1).pence;
    }
  }

  @BeforeAll
  static void startNodes() {
    writer = CLUSTER.node();
    reader = CLUSTER.node("-Doneheap.cache.size=8m");
    writer.run(
        heap -> {
          Map<Integer, Cart> all = new HashMap<>();
          IntStream.range(0, CARTS).forEach(key -> all.put(key, new Cart()));
          carts(heap).putAll(all);
        });
  }

  private static Map<Integer, Cart> carts(Heap heap) {
    return heap.root("carts", ConcurrentHashMap::new);
  }

  private static List<Line> lines(Heap heap, String name) {
    return heap.root(
        name, () -> new ArrayList<>(IntStream.range(0, LINES).mapToObj(Line::new).toList()));
  }

  private static long growth(Heap heap, ToLongFunction<NodeStatistics> count, Runnable work) {
    long before = count.applyAsLong(heap.statistics());
    work.run();
    return count.applyAsLong(heap.statistics()) - before;
  }

  @Test
  void aListThatOutweighsTheCacheIsFetchedOnce() {
    writer.run(heap -> lines(heap, "heavy"));
    reader.run(
        heap -> {
          List<Line> lines = lines(heap, "heavy");
          Runnable uses =
              () -> {
                for (int at = 1_000; at < LINES; at += 1_000) {
                  NodeStatistics before = heap.statistics();
                  synchronized (lines) {
                    lines.add(at, lines.remove(at));
                  }
                  assertThat(lines.get(at).pence).isEqualTo(at);
                  // One fault is the line's. With no other, any further bytes are the collector's.
                  if (heap.statistics().faults() > before.faults() + 1) {
                    assertThat(heap.statistics().bytesReceived() - before.bytesReceived())
                        .isLessThan(LINES);
                  }
                }
              };
          assertThat(growth(heap, NodeStatistics::faults, uses)).isLessThan(LINES / 1_000 + 5);
        });
  }

  @Test
  void aWalkOfSuchAListKeepsWhatIsRemovedMeanwhile() {
    TestNode maker = CLUSTER.node();
    maker.run(heap -> lines(heap, "cleared"));
    reader.run(heap -> OPEN_WALKS.add(lines(heap, "cleared").iterator()));
    long freed = freed();
    maker.run(
        heap -> {
          List<Line> lines = lines(heap, "cleared");
          synchronized (lines) {
            IntStream.range(0, 1_000).forEach(pence -> lines.add(new Line(pence)));
          }
          synchronized (lines) {
            lines.clear();
          }
        });
    maker.process().kill();
    Await.within(Duration.ofMinutes(2), () -> freed() >= freed + 1_000);
    assertThat(freed()).isGreaterThanOrEqualTo(freed + 1_000);
    reader.run(
        heap -> {
          Iterator<Line> walk = OPEN_WALKS.remove(0);
          assertThat(IntStream.range(0, LINES).filter(at -> walk.next().pence != at)).isEmpty();
        });
  }

  private static long freed() {
    return CLUSTER.sum(status -> status.counters().freedObjects());
  }

  @Test
  void everyWalkFetchesValuesAndPartsAheadAndPastTheCache() {
    reader.run(
        heap -> {
          Map<Integer, Cart> carts = carts(heap);
          LongSupplier stream = () -> carts.values().stream().mapToLong(Cart::total).sum();
          List<LongSupplier> walks =
              List.of(
                  stream,
                  () -> heap.snapshot(stream::getAsLong),
                  () -> carts.values().parallelStream().mapToLong(Cart::total).sum(),
                  () -> {
                    long sum = 0;
                    for (Map.Entry<Integer, Cart> entry : carts.entrySet()) {
                      sum += entry.getValue().total();
                    }
                    return sum;
                  });
          long cached = heap.statistics().cachedBytes();
          for (LongSupplier walk : walks) {
            Runnable checked = () -> assertThat(walk.getAsLong()).isEqualTo(3L * CARTS);
            assertThat(growth(heap, NodeStatistics::faults, checked)).isLessThan(CARTS / 50);
            assertThat(heap.statistics().cachedBytes() - cached).isLessThan(2 << 20);
          }
        });
  }

  @Test
  void aWalkFetchesOnlyAsDeepAsItLooks() {
    reader.run(
        heap -> {
          Map<Integer, Cart> carts = carts(heap);
          long keys =
              growth(heap, NodeStatistics::bytesReceived, () -> carts.keySet().forEach(key -> {}));
          long entries =
              growth(
                  heap, NodeStatistics::bytesReceived, () -> carts.entrySet().forEach(entry -> {}));
          long values =
              growth(heap, NodeStatistics::bytesReceived, () -> carts.forEach((key, cart) -> {}));
          long parts =
              growth(
                  heap, NodeStatistics::bytesReceived, () -> carts.values().forEach(Cart::total));
          assertThat(entries).isLessThan(keys * 5 / 4);
          assertThat(values).isLessThan(parts * 2 / 3);
        });
  }

  @Test
  void aWalkOfLargeValuesReceivesWhatItReads() {
    int bytes = 500_000;
    writer.run(
        heap -> {
          Map<Integer, byte[]> scans = heap.root("scans", ConcurrentHashMap::new);
          IntStream.range(0, 20).forEach(key -> scans.put(key, randomBytes(bytes)));
        });
    reader.run(
        heap -> {
          Map<Integer, byte[]> scans = heap.root("scans", ConcurrentHashMap::new);
          Runnable first =
              () -> assertThat(scans.values().iterator().next().length).isEqualTo(bytes);
          Runnable awaitRest = () -> assertThat(scans.size()).isEqualTo(20);
          assertThat(
                  growth(
                      heap,
                      NodeStatistics::bytesReceived,
                      () -> {
                        first.run();
                        awaitRest.run();
                      }))
              .isLessThan(2L * bytes);
        });
  }

  private static byte[] randomBytes(int count) {
    byte[] bytes = new byte[count];
    new Random(1).nextBytes(bytes);
    return bytes;
  }

  @Test
  void aCallOnASliceOfAnArrayCopiesOnlyThat() {
    writer.run(
        heap -> {
          byte[] plain = randomBytes(1 << 20);
          byte[] shared = heap.root("file", plain::clone);
          ByteArrayOutputStream out = new ByteArrayOutputStream(plain.length);
          ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
          long before = threads.getCurrentThreadAllocatedBytes();
          for (int at = 0; at < shared.length; at += 4096) {
            out.write(shared, at, 4096);
          }
          assertThat(threads.getCurrentThreadAllocatedBytes() - before)
              .isLessThan(8L * plain.length);
          assertThat(out.toByteArray()).isEqualTo(plain);
          synchronized (shared) {
            assertThat(useSlices(shared)).isEqualTo(useSlices(plain));
          }
          int[] numbers = heap.root("numbers", () -> new int[4]);
          synchronized (numbers) {
            Arrays.fill(numbers, 1, 3, 9);
          }
          assertThat(numbers.clone()).containsExactly(0, 9, 9, 0);
          assertThat(shared.clone()).isEqualTo(plain);
          assertThatThrownBy(() -> out.write(shared, shared.length - 1, 2))
              .isInstanceOf(IndexOutOfBoundsException.class);
        });
  }

  private static List<Object> useSlices(byte[] bytes) {
    Arrays.fill(bytes, 100, 110, (byte) 7);
    Arrays.sort(bytes, 105, 130);
    return List.of(
        new ByteArrayInputStream(new byte[] {1, 2, 3}).read(bytes, 500, 10),
        Arrays.mismatch(bytes, 100, 120, bytes, 101, 121),
        Arrays.toString(Arrays.copyOf(bytes, 3)),
        Arrays.toString(Arrays.copyOfRange(bytes, 98, 132)),
        Arrays.toString(Arrays.copyOfRange(bytes, bytes.length - 2, bytes.length + 2)));
  }

  @Test
  void threadsThatWakeAndWaitAgainSaveOneBatchBetweenThem() {
    writer.run(
        heap -> {
          int workers = 40;
          boolean[] isClosed = heap.root("desk", () -> new boolean[1]);
          AtomicInteger waits = new AtomicInteger();
          for (int i = 0; i < workers; i++) {
            new Thread(() -> waitUntilClosed(isClosed, waits)).start();
          }
          Await.within(Duration.ofMinutes(1), () -> waits.get() >= workers);
          long before = heap.statistics().batches();
          synchronized (isClosed) {
            isClosed.notify();
          }
          Await.within(Duration.ofMinutes(1), () -> waits.get() >= 2 * workers);
          assertThat(waits.get()).isEqualTo(2 * workers);
          assertThat(heap.statistics().batches() - before).isLessThan(5);
          synchronized (isClosed) {
            isClosed[0] = true;
            isClosed.notifyAll();
          }
        });
  }

  private static void waitUntilClosed(boolean[] isClosed, AtomicInteger waits) {
    synchronized (isClosed) {
      try {
        while (!isClosed[0]) {
          waits.incrementAndGet();
          isClosed.wait();
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
