package io.oneheap.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CacheTest {
  private static final long CAPACITY = 1_000L * Handle.WEIGHT_BYTES;

  private final Cache cache = new Cache(CAPACITY, new JvmCollector());

  @Test
  void aScanTenTimesTheCacheLeavesTheHotSetInPlace() {
    for (int round = 0; round < 3; round++) {
      LongStream.rangeClosed(1, 520).forEach(this::use); // The last 20 are still fresh.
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
    LongStream.range(10, 5_000).forEach(this::use);

    assertThat(pinned.isCached()).isTrue();
    assertThat(idle.isCached()).isFalse();
    assertThat(cache.handle(2)).isSameAs(idle);
  }

  private void use(long id) {
    cache.use(cache.handle(id));
    cache.trim(handle -> true);
  }
}
