package check;

import static check.Kit.HUNG;
import static check.Kit.await;
import static check.Kit.expect;
import static check.Kit.outcome;
import static check.Kit.root;
import static check.Kit.say;
import static check.Kit.start;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;

/** The program that {@code run} starts. */
public class Gate {
  Object held;
  int sold;

  static class Filler {
    final String text = "x".repeat(40_000);
  }

  /** Fills the cache with new objects, which takes no server. */
  static Object crowd(Gate scratch, CountDownLatch begin, CountDownLatch done)
      throws InterruptedException {
    synchronized (scratch) {
      begin.await();
      for (long end = System.nanoTime() + 500_000_000; System.nanoTime() < end; Thread.sleep(10)) {
        for (int i = 0; i < 10; i++) {
          Filler filler = new Filler();
          scratch.held = filler;
          synchronized (filler) {
          }
        }
      }
      scratch.held = null;
      done.countDown();
    }
    return null;
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Gate show = root(args[0], Gate::new),
              scratch = root("scratch", Gate::new),
              lock = new Gate();
          crowd(scratch, new CountDownLatch(0), new CountDownLatch(1));
          synchronized (show) {
            show.held = lock;
            if (!args[0].equals("linked")) {
              show.held = null;
            }
          }
          CountDownLatch written = new CountDownLatch(1), crowded = new CountDownLatch(1);
          start(() -> crowd(scratch, written, crowded));
          Future<?> reader =
              start(
                  () -> {
                    crowded.await();
                    synchronized (lock) {
                      return show.sold;
                    }
                  });
          start(
              () -> { // Keeps the show in the cache.
                while (!reader.isDone()) {
                  Thread.sleep(1 + show.sold);
                }
                return null;
              });
          Thread.sleep(500);
          say("ready");
          await(args[0]);
          synchronized (lock) {
            show.sold++;
            written.countDown();
          }
          Object read = outcome(20, reader);
          expect(
              "the lock's next holder sees the write (read: " + read + ")",
              !read.equals(0) && read != HUNG);
        });
  }
}
