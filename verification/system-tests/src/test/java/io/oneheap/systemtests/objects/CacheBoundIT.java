package io.oneheap.systemtests.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.junit.TestNode;
import java.io.Serializable;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A node that reads far more than its cache holds grows by about the cache's size. */
class CacheBoundIT extends TwoNodes {
  private static final int CACHE_BYTES = 16 << 20;
  private static final int LENGTH = 30_000;

  /** Leaves room for what the node and the JVM keep besides. */
  private static final double MOST_GROWTH = 1.45;

  @Test
  void textsOfAnyAlphabetStayWithinIt() {
    assertThat(growthOver(() -> "α".repeat(LENGTH))).isLessThan(MOST_GROWTH);
  }

  @Test
  void soDoArrays() {
    assertThat(growthOver(() -> new byte[LENGTH])).isLessThan(MOST_GROWTH);
  }

  @Test
  @ExpectedToFail(
      value = "cache-passes-its-bound: the Java instance of a value has a fixed weight",
      withExceptions = AssertionError.class)
  void soDoUris() {
    assertThat(growthOver(() -> URI.create("file:/" + UUID.randomUUID() + "a".repeat(LENGTH))))
        .isLessThan(MOST_GROWTH);
  }

  private interface Maker extends Supplier<Object>, Serializable {}

  /** Returns the growth of a node's live heap, in multiples of its cache's size. */
  private static double growthOver(Maker content) {
    Root<Box[]> few = share(() -> boxes(10, content));
    Root<Box[]> many = share(() -> boxes(1_000, () -> ""));
    many.on(
        alice,
        boxes -> {
          for (Box box : boxes) {
            synchronized (box) {
              box.value = content.get();
            }
          }
        });
    TestNode small = CLUSTER.node("-Doneheap.cache.size=16m");
    few.on(small, CacheBoundIT::readAll);
    long before = small.call(heap -> liveBytes());
    many.on(small, CacheBoundIT::readAll);
    return (small.call(heap -> liveBytes()) - before) / (double) CACHE_BYTES;
  }

  private static Box[] boxes(int count, Maker content) {
    return Stream.generate(content).limit(count).map(Box::new).toArray(Box[]::new);
  }

  private static void readAll(Box[] boxes) {
    for (Box box : boxes) {
      assertThat(box.<Object>get()).isNotNull();
    }
  }

  private static long liveBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
