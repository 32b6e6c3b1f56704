package check;

import static check.Kit.await;
import static check.Kit.root;
import static check.Kit.say;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.oneheap.Heap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;

/** Schedules surveys, or runs their executor. */
public class Jobs {
  /** Only one release has this. */
  record Survey(int booking) implements Runnable {
    public void run() {}
  }

  static final class Planner {
    static void plan(ScheduledExecutorService later) {
      Object desk = root("desk", ArrayList::new);
      Heap.connect()
          .atomically(
              List.of(desk),
              () -> {
                for (int booking = 0; booking < 5000; booking++) {
                  later.schedule(new Survey(booking), 15_000, MILLISECONDS);
                }
              });
      say("planned");
    }
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          ScheduledExecutorService later = Heap.connect().executor(args[1]);
          if (args[0].equals("plan")) {
            Planner.plan(later);
          } else {
            say("ready");
            await("never");
          }
        });
  }
}
