package io.oneheap.systemtests.faults;

import io.oneheap.Heap;
import java.util.ArrayList;
import java.util.List;

/** A shared count that also lists its increments, so that a lost or doubled one shows. */
final class Tally {
  long count;
  final List<Long> increments = new ArrayList<>();

  static Tally of(Heap heap, String name) {
    return heap.root(name, Tally::new);
  }

  synchronized long add(long times) {
    for (long i = 0; i < times; i++) {
      increments.add(count++);
    }
    return count;
  }

  synchronized long read() {
    if (increments.size() != count) {
      throw new AssertionError(increments.size() + " increments add up to " + count);
    }
    return count;
  }
}
