package io.oneheap.node.engine.conflicts;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.node.object.Slots;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class EvictedVersionsTest {
  private final List<String> kept = new ArrayList<>();
  private final EvictedVersions evicted =
      new EvictedVersions(
          (id, version, from) ->
              kept.add(id + " at " + from.time() + (version == null ? ", as a gap" : "")));

  @Test
  void whatWasReadKeepsItsVersionAndTheRestKeepTheirTimes() {
    evict(1, 4);
    evicted.forgetThrough(10);
    evicted.sift(id -> id == 2);
    evict(5, 5);
    LongStream.of(1, 2, 3, 3, 5).forEach(evicted::passOn);
    evicted.passOnAll();

    assertThat(kept)
        .containsExactly("2 at 20", "3 at 30, as a gap", "5 at 50", "4 at 40, as a gap");
  }

  @Test
  void noEvictionIsLostWhileASectionStaysOpen() {
    evict(1, 10_000);
    evict(9_999, 9_999);
    evicted.passOnAll();

    assertThat(kept).hasSize(10_001).startsWith("1 at 10", "2 at 20");
  }

  private void evict(long first, long last) {
    LongStream.rangeClosed(first, last).forEach(id -> evicted.add(id, Slots.of(), 1, 10 * id, 0));
  }
}
