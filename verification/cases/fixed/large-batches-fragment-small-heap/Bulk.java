package check;

import io.oneheap.BatchRefusedException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;

/** Twelve threads that each save one batch of the given number of bytes. */
public class Bulk {
  long[][] rows;

  public static void main(String[] args) {
    Kit.main(
        () -> {
          List<Bulk> all = new ArrayList<>();
          for (int i = 0; i < 12; i++) {
            all.add(Kit.root(args[0] + i, Bulk::new));
          }
          System.out.println("READY");
          Kit.await("go");
          int length = Integer.parseInt(args[1]) / 2 / Long.BYTES;
          List<Future<?>> threads = new ArrayList<>();
          all.forEach(bulk -> threads.add(Kit.start(() -> bulk.fill(length))));
          for (Future<?> thread : threads) {
            System.out.println("OUTCOME " + Kit.outcome(60, thread));
          }
        });
  }

  private String fill(int length) {
    try {
      synchronized (this) {
        rows = new long[][] {new long[length], new long[length]};
      }
      return "saved";
    } catch (BatchRefusedException full) {
      return "refused";
    }
  }
}
