package check;

import io.oneheap.BatchRefusedException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;

/** Twelve threads that each save one batch of 12 MB. */
public class Bulk {
  long[][] rows;

  public static void main(String[] args) {
    Kit.main(
        () -> {
          List<Future<?>> threads = new ArrayList<>();
          for (int i = 0; i < 12; i++) {
            Bulk bulk = Kit.root(args[0] + i, Bulk::new);
            threads.add(Kit.start(bulk::fill));
          }
          for (Future<?> thread : threads) {
            Kit.outcome(20, thread);
          }
        });
  }

  private boolean fill() {
    try {
      synchronized (this) {
        rows = new long[][] {new long[740_000], new long[740_000]};
      }
      return true;
    } catch (BatchRefusedException full) {
      return false;
    }
  }
}
