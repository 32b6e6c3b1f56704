package check;

import io.oneheap.Heap;

/** Keeps saving a text of 100 KB. It prints as check.Traffic does. */
public class Writer {
  String text;

  public static void main(String[] args) throws Exception {
    Writer shared = Heap.connect().root("writer", Writer::new);
    for (long count = 0; ; count++) {
      long start = System.nanoTime();
      try {
        synchronized (shared) {
          shared.text = count + "x".repeat(100_000);
        }
        System.out.println("saved " + count);
      } catch (RuntimeException e) {
        System.out.println("threw " + e);
      }
      long millis = (System.nanoTime() - start) / 1_000_000;
      if (millis > 1000) {
        System.out.println("stall " + millis + " ms");
      }
      Thread.sleep(20);
    }
  }
}
