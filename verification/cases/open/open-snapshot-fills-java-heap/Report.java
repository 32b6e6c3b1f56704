package check;

import static check.Kit.expect;
import static check.Kit.outcome;
import static check.Kit.root;
import static check.Kit.say;
import static check.Kit.start;

import io.oneheap.Heap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;

/** The program that {@code run} starts. */
public class Report {
  final List<byte[]> grids = new ArrayList<>();

  /**
   * Adds to one byte of each of 300 arrays, in one batch. The argument says whether a snapshot is
   * open meanwhile.
   */
  public static void main(String[] args) {
    Kit.main(
        () -> {
          Report shared = root("grids", Report::new);
          for (int i = 0; i < 300; i++) {
            synchronized (shared) {
              shared.grids.add(new byte[1 << 20]);
            }
          }
          Semaphore opened = new Semaphore(0);
          if (Boolean.parseBoolean(args[0])) {
            start(
                () ->
                    Heap.connect()
                        .snapshot(
                            () -> {
                              int count = shared.grids.size();
                              opened.release();
                              new Semaphore(0).acquireUninterruptibly();
                              return count;
                            }));
            opened.acquire();
          }
          Object result =
              outcome(
                  40,
                  () -> {
                    synchronized (shared) {
                      for (byte[] grid : shared.grids) {
                        grid[0]++;
                      }
                    }
                    return "saved";
                  });
          say("The batch: " + result);
          expect("the batch is saved", result.equals("saved"));
        });
  }
}
