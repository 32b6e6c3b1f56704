package io.oneheap.systemtests.faults;

import io.oneheap.Heap;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;

/** Bulk for the heap: numbered crates whose contents follow from their numbers. */
final class Freight {
  static final int CRATE_BYTES = 64 << 10;

  private Freight() {}

  static Map<Integer, byte[]> crates(Heap heap) {
    return heap.root("crates", ConcurrentHashMap::new);
  }

  static void load(Heap heap, int from, int until) {
    for (int number = from; number < until; number++) {
      crates(heap).put(number, contents(number));
    }
  }

  /** Fails unless the heap holds exactly the first {@code count} crates, intact. */
  static void verify(Heap heap, int count) {
    Map<Integer, byte[]> crates = crates(heap);
    if (crates.size() != count) {
      throw new AssertionError(crates.size() + " crates, not " + count);
    }
    for (int number = 0; number < count; number++) {
      if (!Arrays.equals(crates.get(number), contents(number))) {
        throw new AssertionError("Crate " + number + " is missing or damaged");
      }
    }
  }

  static byte[] contents(int number) {
    byte[] contents = new byte[CRATE_BYTES];
    new Random(number).nextBytes(contents);
    return contents;
  }
}
