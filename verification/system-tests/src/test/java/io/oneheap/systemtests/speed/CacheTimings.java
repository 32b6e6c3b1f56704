package io.oneheap.systemtests.speed;

import static io.oneheap.systemtests.speed.Stopwatch.once;
import static io.oneheap.systemtests.speed.Stopwatch.text;
import static io.oneheap.systemtests.speed.Stopwatch.time;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Heap;
import io.oneheap.cluster.Await;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Times a small cache and a large one. */
class CacheTimings {
  private static final int LARGE = Integer.getInteger("entries", 200_000);
  private static final int HOT_KEYS = 1000;

  @RegisterExtension static final TestCluster CLUSTER = Stopwatch.cluster();

  @Test
  void print() {
    TestNode writer = Stopwatch.node(CLUSTER);
    TestNode reader = Stopwatch.node(CLUSTER);
    row(writer, reader, 20_000); // For the compilers.
    System.out.println("| Entries | Put | First get elsewhere | Hit | `size` | Evicting a tenth |");
    System.out.println(row(writer, reader, HOT_KEYS));
    System.out.println(row(writer, reader, LARGE));
  }

  private static String row(TestNode writer, TestNode reader, int size) {
    double put =
        writer.call(
            heap -> {
              fill(cache(heap, size), size);
              return time(i -> cache(heap, size).put(i % size, "fare " + i));
            });
    double first = reader.call(heap -> time(i -> cache(heap, size).get(i % size)));
    double hit = reader.call(heap -> timeHits(cache(heap, size)));
    long count = writer.call(heap -> once(i -> assertThat(cache(heap, size)).hasSize(size)));
    long evict = writer.call(heap -> once(i -> overflow(heap, size)));
    return "| %,d | %s | %s | %s | %s | %s |"
        .formatted(size, text(put), text(first), text(hit), text(count), text(evict));
  }

  private static Map<Integer, String> cache(Heap heap, int size) {
    return heap.cache("of " + size, Duration.ofHours(1), size);
  }

  private static void fill(Map<Integer, String> cache, int size) {
    for (int from = 0; from < size; from += HOT_KEYS) {
      Map<Integer, String> part = new HashMap<>();
      for (int key = from; key < from + HOT_KEYS; key++) {
        part.put(key, "fare " + key);
      }
      cache.putAll(part);
    }
  }

  private static double timeHits(Map<Integer, String> cache) throws Exception {
    for (int i = 0; i < 3_000_000; i++) {
      assertThat(cache.get(i % HOT_KEYS) != null).isTrue();
    }
    return time(i -> cache.get(i % HOT_KEYS));
  }

  /** Watches the map beneath the cache, whose count needs no walk. */
  private static boolean overflow(Heap heap, int size) throws ReflectiveOperationException {
    Object state = heap.root("oneheap/cache/of " + size, Object::new);
    Map<?, ?> entries = (Map<?, ?>) state.getClass().getMethod("entries").invoke(state);
    cache(heap, size).put(-1, "one too many");
    int[] last = {size};
    return Await.within(
        Duration.ofMinutes(2),
        () -> {
          int before = last[0];
          last[0] = entries.size();
          return last[0] <= size * 0.92 && last[0] == before;
        });
  }
}
