package check;

import static check.Kit.await;
import static check.Kit.root;
import static check.Kit.say;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.oneheap.Heap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;

/** Orders a statement, or works on those that are ordered. */
public class Exports {
  /** Builds a customer's statement in memory. */
  record Statement(int megabytes) implements Callable<Integer> {
    public Integer call() {
      say("started " + this);
      List<byte[]> pages = new ArrayList<>();
      while (pages.size() < 16 * megabytes) {
        pages.add(new byte[64 << 10]);
      }
      return pages.size();
    }
  }

  Future<Integer> statement;

  public static void main(String[] args) {
    Kit.main(
        () -> {
          ScheduledExecutorService later = Heap.connect().executor("exports");
          Exports exports = root("exports", Exports::new);
          if (args[0].equals("order")) {
            synchronized (exports) {
              exports.statement =
                  later.schedule(new Statement(Integer.parseInt(args[1])), 5, SECONDS);
            }
            say("ordered");
          } else {
            say("ready");
            await("never");
          }
        });
  }
}
