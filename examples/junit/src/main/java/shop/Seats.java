package shop;

import io.oneheap.Heap;

public class Seats {
  private int taken;

  public static Seats in(Heap heap) {
    return heap.root("seats", Seats::new);
  }

  public synchronized int take() {
    return ++taken;
  }
}
