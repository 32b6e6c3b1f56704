package io.oneheap.chaos.load;

import static java.util.Objects.requireNonNullElse;

import io.oneheap.Heap;
import io.oneheap.chaos.history.Call;
import io.oneheap.chaos.history.Kind;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Reads a cache, and writes it so rarely that many entries expire. It never reaches its limit. */
final class Quoter {
  static final String CACHE = "quotes";

  private static final int KEYS = 64;

  private final Map<Integer, Long> cache;
  private final Recorder recorder;
  private final Random random;

  Quoter(Heap heap, Recorder recorder, Random random) {
    this.recorder = recorder;
    this.random = random;
    cache = heap.cache(CACHE, Kind.CACHE_LIFE, KEYS);
  }

  void work() {
    int key = random.nextInt(1 + random.nextInt(KEYS)); // The low keys are the busy ones.
    if (random.nextInt(8) == 0) {
      recorder.call(
          Kind.CACHE_PUT,
          List.of(key),
          call -> {
            call.publishing();
            cache.put(key, call.id);
            call.acknowledged();
          });
    } else {
      recorder.call(
          Kind.CACHE_GET,
          List.of(),
          call -> call.saw(key, requireNonNullElse(cache.get(key), Call.NOBODY)));
    }
  }
}
