package io.oneheap.node.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.node.garbage.JvmCollector;
import io.oneheap.node.state.Handle;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CacheTest {
  private static final long CAPACITY = 1_000L * Handle.WEIGHT_BYTES;

  private final Cache cache = new Cache(CAPACITY, new JvmCollector());

  @Test
  void aScanTenTimesTheCacheLeavesTheHotSetInPlace() {
    for (int round = 0; round < 3; round++) {
      LongStream.rangeClosed(1, 520).forEach(this::use);
    }
    for (long id = 1_000; id < 11_000; id++) {
      use(id);
      use(id); // The reads that follow a load are no sign of reuse.
      assertThat(cache.bytes()).isLessThanOrEqualTo(CAPACITY);
    }
    assertThat(LongStream.rangeClosed(1, 500)).allMatch(id -> cache.peek(id) != null);
  }

  @Test
  void aNewHotSetDisplacesAnOldOne() {
    for (int round = 0; round < 3; round++) {
      LongStream.rangeClosed(1, 800).forEach(this::use);
    }
    for (int round = 0; round < 20; round++) {
      LongStream.rangeClosed(2_001, 2_700).forEach(this::use);
    }
    assertThat(LongStream.rangeClosed(2_001, 2_700)).allMatch(id -> cache.peek(id) != null);
  }

  @Test
  void evictionKeepsIdentityAndSparesWhatIsPinned() {
    Handle pinned = cache.handle(1);
    pinned.pins++;
    Handle idle = cache.handle(2);
    for (long id = 10; id < 10_000; id++) {
      for (int uses = 0; uses < 3; uses++) {
        use(id);
        cache.tick();
        cache.tick();
      }
    }

    assertThat(pinned.isCached()).isTrue();
    assertThat(idle.isCached()).isFalse();
    assertThat(cache.handle(2)).isSameAs(idle);
  }

  @Test
  void whatIsUsedInBurstsIsSoonFetchedOnlyOnce() {
    LongStream.range(100_000, 101_000).forEach(this::use);
    int misses = 0;
    for (long id = 1_000; id < 21_000; id++) {
      misses = id == 20_000 ? 0 : misses;
      for (long lag : new long[] {0, 110, 220}) { // Further apart than the shortest probation.
        misses += cache.peek(id - lag) == null ? 1 : 0;
        use(id - lag);
      }
    }

    assertThat(misses).isBetween(1_000, 1_100);
  }

  @Test
  void aSkewedLoadHitsNearlyAsOftenAsTheBestFixedChoice() {
    double[] cumulative = new double[10_000];
    Arrays.setAll(cumulative, rank -> Math.pow(rank + 1, -0.99));
    Arrays.parallelPrefix(cumulative, Double::sum);
    Random random = new Random(1);
    int hits = 0;
    for (int read = -200_000; read < 100_000; read++) {
      long id = Math.abs(Arrays.binarySearch(cumulative, random.nextDouble(cumulative[9_999])));
      hits += read >= 0 && cache.peek(id) != null ? 1 : 0;
      use(id);
    }

    assertThat(hits / 100_000.0).isGreaterThan(cumulative[999] / cumulative[9_999] - 0.05);
  }

  private void use(long id) {
    cache.use(cache.handle(id));
    cache.trim(handle -> true);
  }
}
