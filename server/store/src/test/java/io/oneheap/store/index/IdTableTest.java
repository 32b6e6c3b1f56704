package io.oneheap.store.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdTableTest {
  /** With few ids the shards are tiny, and runs of entries often wrap around their ends. */
  @ParameterizedTest
  @ValueSource(ints = {1_000, 50_000})
  void agreesWithAMapThroughGrowthAndRemovals(int ids) {
    IdTable table = new IdTable();
    Map<Long, Long> model = new HashMap<>();
    Random random = new Random(ids);
    for (long step = 0; step < 300_000; step++) {
      long id = 1 + random.nextInt(ids);
      if (random.nextInt(3) == 0) {
        table.remove(id);
        model.remove(id);
      } else {
        table.put(id, step);
        model.put(id, step);
      }
    }
    for (long id = 0; id <= ids; id++) {
      assertThat(table.get(id)).isEqualTo(model.getOrDefault(id, IdTable.ABSENT));
    }
  }
}
