package check;

import io.oneheap.Heap;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** A body hands a task over and never waits for it. The body itself waits only for the servers. */
public class Stats {
  static final class Counter {
    int count;

    synchronized int add() {
      return ++count;
    }
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Counter orders = Kit.root(args[0] + " orders", Counter::new),
              stats = Kit.root(args[0] + " stats", Counter::new);
          ExecutorService pool = Executors.newCachedThreadPool();
          Future<Integer> task =
              Heap.connect()
                  .atomically(
                      List.of(orders),
                      () -> {
                        orders.count++;
                        stats.add();
                        Future<Integer> later = pool.submit(stats::add);
                        Kit.say("ready");
                        try {
                          Kit.await(args[0]);
                        } catch (Exception e) {
                          throw new IllegalStateException(e);
                        }
                        Kit.root(args[0] + " today", Counter::new);
                        return later;
                      });
          Object end = Kit.outcome(20, task);
          Kit.say("the task: " + end);
          Kit.expect("the task counts 2", end.equals(2));
        });
  }
}
