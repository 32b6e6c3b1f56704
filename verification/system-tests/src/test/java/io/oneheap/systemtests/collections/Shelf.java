package io.oneheap.systemtests.collections;

import io.oneheap.Heap;

/** A root that shares whatever is put on it. */
final class Shelf {
  private Object item;

  static Shelf of(Heap heap, String name) {
    return heap.root(name, Shelf::new);
  }

  synchronized <T> T share(T shared) {
    item = shared;
    return shared;
  }

  @SuppressWarnings("unchecked")
  synchronized <T> T item() {
    return (T) item;
  }
}
