package io.oneheap.systemtests.monitoring;

import io.oneheap.Heap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A graph of a known size, which takes several pages of buckets and of bodies to count. */
final class Freight {
  static final int WAGONS = 5000;
  static final int LOAD_BYTES = 3 << 20;

  final Map<Integer, Wagon> wagons = new ConcurrentHashMap<>();

  /** Each leads back to the root's object, and to a load that another root is nearer to. */
  record Wagon(Freight train, float[] load, String label) {}

  static void make(Heap heap) {
    float[] load = new float[LOAD_BYTES / Float.BYTES];
    heap.root(Depot.HOSTILE, () -> List.of(load));
    heap.root("manifest", () -> new ArrayList<>(List.of("x".repeat(2 << 20), new long[1])));
    heap.root(
        "freight",
        () -> {
          Freight train = new Freight();
          for (int i = 0; i < WAGONS; i++) {
            train.wagons.put(i, new Wagon(train, load, "w".repeat(200)));
          }
          return train;
        });
  }
}
