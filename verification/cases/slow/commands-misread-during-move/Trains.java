package check;

import io.oneheap.Heap;
import java.util.concurrent.TimeUnit;

/** A root for each of 3,000 trains, and one task for tomorrow. Nothing changes afterwards. */
public class Trains {
  int free = 48;

  record Report() implements Runnable {
    public void run() {}
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Heap heap = Heap.connect();
          for (int i = 0; i < 3000; i++) {
            heap.root("train " + i, Trains::new);
          }
          heap.executor("nightly").schedule(new Report(), 1, TimeUnit.DAYS);
          System.exit(0);
        });
  }
}
