package check;

import io.oneheap.Heap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The latest 400,000 sales, in a deque of 20 MB. Arguments: "append" or "rotate", the threads, and
 * the seconds.
 */
public class Sales {
  final ArrayDeque<String> latest = new ArrayDeque<>();
  long sold;

  Sales() {
    while (sold < 400_000) {
      sell(false);
    }
  }

  synchronized void sell(boolean dropsOldest) {
    if (dropsOldest) {
      latest.removeFirst();
    }
    latest.addLast("Sale " + ++sold + " of a ticket from Larkspur to Foxglove");
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Sales sales = Heap.connect().root(args[0], Sales::new);
          sales.sell(false);
          Kit.say("ready");
          Kit.await(args[0]);
          AtomicLong count = new AtomicLong();
          long start = System.nanoTime(), end = Kit.after(Integer.parseInt(args[2]));
          List<Future<?>> threads = new ArrayList<>();
          for (int i = Integer.parseInt(args[1]); i > 0; i--) {
            threads.add(
                Kit.start(
                    () -> {
                      while (System.nanoTime() < end && count.incrementAndGet() < 100_000) {
                        sales.sell(args[0].equals("rotate"));
                      }
                      return "returned";
                    }));
          }
          Set<String> outcomes = new TreeSet<>();
          for (Future<?> thread : threads) {
            outcomes.add(Kit.outcome(200, thread).toString());
          }
          Kit.say(
              "made "
                  + count
                  + " changes in "
                  + (System.nanoTime() - start) / 1_000_000
                  + " ms: "
                  + outcomes);
        });
  }
}
