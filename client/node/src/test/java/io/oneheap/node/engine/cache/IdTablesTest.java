package io.oneheap.node.engine.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.node.object.Creation;
import io.oneheap.node.object.Handle;
import io.oneheap.protocol.Ids;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Compares the cache's two tables by id with the JDK's map. */
class IdTablesTest {
  private final Random random = new Random(1);

  @Test
  void numbersAreFoundThroughCollisionsRemovalsAndGrowth() {
    IdNumbers table = new IdNumbers();
    Map<Long, Integer> expected = new HashMap<>();
    for (int step = 0; step < 200_000; step++) {
      long id = someId(step);
      assertThat(table.get(id)).isEqualTo(expected.getOrDefault(id, IdNumbers.ABSENT));
      if (random.nextBoolean()) {
        assertThat(table.put(id, step))
            .isEqualTo(Objects.requireNonNullElse(expected.put(id, step), IdNumbers.ABSENT));
      } else {
        table.remove(id);
        expected.remove(id);
      }
    }
    assertThat(table.size()).isEqualTo(expected.size());
  }

  @Test
  void everyQuietLockIsFoundUntilItIsRemoved() {
    QuietLocks table = new QuietLocks();
    Map<Long, Handle> expected = new HashMap<>();
    for (int step = 0; step < 200_000; step++) {
      long id = someId(step);
      assertThat(table.find(id)).isSameAs(expected.get(id));
      if (random.nextBoolean()) {
        table.add(expected.computeIfAbsent(id, any -> new Handle(id, Creation.SAVED)));
      } else if (expected.containsKey(id)) {
        table.remove(expected.remove(id));
      }
    }
  }

  private long someId(int step) {
    return Ids.of(1 + random.nextInt(4 + step / 200), random.nextInt(3));
  }
}
