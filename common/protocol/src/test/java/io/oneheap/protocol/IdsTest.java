package io.oneheap.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class IdsTest {
  @Test
  void noKeysHashLandsOnABucketThatCoordinatesThreads() {
    Random random = new Random(1);
    for (int round = 0; round < 10_000; round++) {
      long object = Ids.of(1 + random.nextLong(1L << 48), random.nextInt(Ids.PARTITIONS));
      for (long hash : new long[] {object, random.nextLong()}) {
        long name = Ids.named(hash);
        List<Long> ids = List.of(Ids.guard(object), Ids.waits(object), name, Ids.waits(name));
        assertThat(ids).doesNotHaveDuplicates().allMatch(id -> id > 0 && Ids.isBucket(id));
        // A map's bucket is its own hash's.
        assertThat(ids).noneMatch(id -> Ids.bucket(id) == id);
        assertThat(ids.subList(0, 2)).allMatch(id -> Ids.partition(id) == Ids.partition(object));
      }
    }
  }
}
