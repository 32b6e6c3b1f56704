package io.oneheap.systemtests.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.junit.TestNode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A program cannot tell in what form a node keeps its copies and handles. */
class CachedCopiesIT extends TwoNodes {
  private static final int STEPS = 2_000;

  /** Every field holds the same count. */
  static class Counts {
    final long[] cells = new long[3];
    long wide;
    int narrow;
    double real;
    boolean odd;
    Long boxed = 0L;

    synchronized void step() {
      wide++;
      narrow++;
      real++;
      odd = !odd;
      boxed++;
      cells[2]++;
    }

    /** Takes no lock. Returns the count, or -1 if the fields disagree. */
    long read() {
      long count = wide;
      boolean agree = narrow == count && real == (double) count && odd == (count % 2 == 1);
      return agree && boxed == count && cells[2] == count ? count : -1;
    }
  }

  @Test
  void aCallSeesOneStateOfNumbersThatChangeInPlace() {
    TestNode small = CLUSTER.node("-Doneheap.cache.size=1m");
    Root<Counts> root = share(Counts::new);
    root.on(small, Counts::step);
    // These take it past its probation.
    share(() -> boxes(1_000, 1)).on(small, boxes -> Stream.of(boxes).forEach(box -> box.get()));
    root.on(bob, Counts::step);

    root.on(
        small,
        counts -> {
          FutureTask<Long> reader = new FutureTask<>(() -> readUntil(counts, STEPS));
          new Thread(reader).start();
          for (int step = 2; step < STEPS; step++) {
            counts.step();
          }
          assertThat(reader.get()).isEqualTo(STEPS);
          Object handle = Counts.class.getMethod("oneheapHandle").invoke(counts);
          assertThat(handle).extracting("mutable").as("its copy, in place").isNotNull();
        });
  }

  @Test
  void anArrayThatOutlivesItsHandleIsStillTheSameArray() {
    TestNode small = CLUSTER.node("-Doneheap.cache.size=1m");
    Root<Box[]> root = share(() -> boxes(1_200, 5_000));
    root.on(
        small,
        boxes -> {
          byte[][] arrays = Stream.of(boxes).map(box -> box.<byte[]>get()).toArray(byte[][]::new);
          System.gc();
          synchronized (boxes) {
            for (int i = 0; i < arrays.length; i += 50) {
              arrays[i][0] = 1;
              assertThat(boxes[i + 1].value == arrays[i + 1]).isTrue();
            }
          }
        });
    root.locked(
        bob,
        boxes -> assertThat(Stream.of(boxes).filter(box -> box.<byte[]>get()[0] == 1)).hasSize(24));
  }

  @Test
  void aListThatFitsTheCacheIsFetchedOnce() {
    assertNotFetchedAgain(2_000);
  }

  @Test
  @ExpectedToFail(
      value = "huge-collection-thrashes: a plain list is one object, and is cached whole or not",
      withExceptions = AssertionError.class)
  void soIsOneThatExceedsIt() {
    assertNotFetchedAgain(20_000);
  }

  private static void assertNotFetchedAgain(int texts) {
    TestNode small = CLUSTER.node("-Doneheap.cache.size=1m");
    int textBytes = 100;
    Root<List<String>> root =
        share(
            () ->
                new ArrayList<>(
                    IntStream.range(0, texts).mapToObj(i -> i + "x".repeat(textBytes)).toList()));
    root.on(small, list -> assertThat(list.get(0)).startsWith("0x"));
    long before = small.call(heap -> heap.statistics().bytesReceived());

    for (int use = 0; use < 20; use++) {
      root.on(small, list -> assertThat(list.get(0)).startsWith("0x"));
      share(() -> new Box(1)).on(small, Box::get);
    }

    long after = small.call(heap -> heap.statistics().bytesReceived());
    assertThat(after - before).as("bytes fetched").isLessThan((long) texts * textBytes);
  }

  private static Box[] boxes(int count, int bytes) {
    return Stream.generate(() -> new Box(new byte[bytes])).limit(count).toArray(Box[]::new);
  }

  private static long readUntil(Counts counts, long last) {
    long count = 0;
    while (count >= 0 && count < last) {
      count = counts.read();
    }
    return count;
  }
}
