package io.oneheap.store.index;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IdTableTest {
  private static final long ABSENT = -1;

  /** With few ids, runs of entries often wrap around a shard's end. With many, shards split. */
  @ParameterizedTest
  @CsvSource({"20, 1", "1000, 3", "200000, 1", "200000, 3"})
  void agreesWithAMapAsItGrowsAndShrinks(int ids, int numbers) {
    IdTable table = new IdTable(numbers, ABSENT);
    Long2LongMap model = new Long2LongOpenHashMap();
    model.defaultReturnValue(ABSENT);
    Random random = new Random(ids);
    for (int percentRemoved : new int[] {30, 99, 10}) {
      for (long step = 0; step < Math.max(10_000, 4 * ids); step++) {
        long id = 1 + random.nextInt(ids);
        if (random.nextInt(100) < percentRemoved) {
          table.remove(id);
          model.remove(id);
        } else if (table.put(id, step) != model.put(id, step)) {
          throw new AssertionError("The old number of " + id + " differs");
        }
      }
      table.replaceAll(number -> number + 1);
      model.replaceAll((id, number) -> number + 1);
      assertSame(table, model, ids);
    }
  }

  private static void assertSame(IdTable table, Long2LongMap model, int ids) {
    assertThat(IntStream.rangeClosed(0, ids).filter(id -> table.get(id) != model.get(id)))
        .isEmpty();
    assertThat(table.size()).isEqualTo(model.size());
    long[] all = model.keySet().longStream().sorted().toArray();
    assertThat(Arrays.stream(table.ids()).sorted().toArray()).isEqualTo(all);
    assertThat(
            IntStream.range(0, IdTable.SLICES)
                .mapToObj(table::idsInSlice)
                .flatMapToLong(Arrays::stream)
                .sorted()
                .toArray())
        .isEqualTo(all);
  }
}
