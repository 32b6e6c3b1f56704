package check;

import io.oneheap.Heap;

/**
 * Stores a history in which each event points to the one before. A walk takes a round trip for
 * each.
 */
public class Chain {
  record Event(Event before) {}

  Event last;

  public static void main(String[] args) {
    Chain history = Heap.connect().root("history", Chain::new);
    for (int batch = 0; batch < Integer.parseInt(args[0]) / 1000; batch++) {
      synchronized (history) {
        for (int i = 0; i < 1000; i++) {
          history.last = new Event(history.last);
        }
      }
    }
  }
}
