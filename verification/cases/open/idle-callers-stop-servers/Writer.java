package check;

import io.oneheap.Heap;

/**
 * Saves about 2 MB a second, so that the servers need new log files. It prints each save, stall and
 * exception.
 */
public class Writer {
  long count;
  String text;

  public static void main(String[] args) throws Exception {
    Writer shared = Heap.connect().root("writer", Writer::new);
    while (true) {
      long start = System.nanoTime();
      try {
        synchronized (shared) {
          shared.text = Character.toString('a' + (int) (++shared.count % 26)).repeat(200_000);
        }
        System.out.println("saved");
      } catch (RuntimeException e) {
        System.out.println("threw " + e);
      }
      long millis = (System.nanoTime() - start) / 1_000_000;
      if (millis > 1000) {
        System.out.println("stall " + millis + " ms");
      }
      Thread.sleep(80);
    }
  }
}
