package io.oneheap.store.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Partitions;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Collections;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class MapIndexTest {
  private static final long MAP = 5;

  @Test
  void itsAnswersLeaveOutWhicheverPartitionsAreHidden() {
    Random random = new Random(1);
    MapIndex index = new MapIndex();
    TreeMap<Long, Integer> entries = new TreeMap<>();
    Partitions hidden = Partitions.NONE;
    for (int step = 0; step < 2000; step++) {
      if (step % 50 == 0) {
        int pattern = random.nextInt(16);
        hidden = Partitions.where(each -> each < 4 && (pattern >> each & 1) != 0);
        index.hide(hidden);
      }
      long bucket = Ids.bucket(Ids.of(random.nextInt(1, 200), random.nextInt(4)));
      int count = random.nextInt(4);
      index.update(bucket, owners(entries.getOrDefault(bucket, 0)), owners(count));
      entries.put(bucket, count);
      if (step % 7 == 0) {
        TreeMap<Long, Integer> shown = new TreeMap<>(entries);
        shown.keySet().removeIf(hidden::hold);
        shown.values().removeIf(each -> each == 0);
        assertThat(index.entries(MAP))
            .isEqualTo(shown.values().stream().mapToLong(each -> each).sum());
        assertThat(index.buckets(MAP, bucket, 5))
            .isEqualTo(
                shown.tailMap(bucket, false).keySet().stream()
                    .limit(5)
                    .mapToLong(id -> id)
                    .toArray());
      }
    }
  }

  private static LongList owners(int count) {
    return new LongArrayList(Collections.nCopies(count, MAP));
  }
}
