package io.oneheap.systemtests.upgrade;

import io.oneheap.Heap;
import java.util.ArrayDeque;
import java.util.Date;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;

/**
 * Objects of each kind that format 4 kept an identity hash for in its own way, with those hashes.
 */
record StoredHashes(List<Object> objects, List<Integer> hashes) {
  static List<Integer> of(List<Object> objects) {
    return objects.stream().map(System::identityHashCode).toList();
  }

  public static void main(String[] args) {
    Heap heap = Heap.connect();
    List<Object> objects =
        heap.root(
            "hashed",
            () ->
                List.of(
                    new StoredRailway.Account(),
                    new Object(),
                    new byte[] {1},
                    new long[] {2},
                    new String[] {"three"},
                    new AtomicInteger(4),
                    new LongAdder(),
                    new Date(5),
                    new ArrayDeque<>()));
    heap.root("hashes", () -> new StoredHashes(objects, of(objects)));
  }
}
