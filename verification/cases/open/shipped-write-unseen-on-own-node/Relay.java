package check;

import io.oneheap.Heap;
import java.util.ArrayList;
import java.util.List;

/**
 * A thread writes under a hot lock, leaves it, and tells another thread of its JVM through a
 * volatile field.
 */
public final class Relay {
  static final class Desk {
    long calls;

    synchronized void call() {
      calls++;
    }
  }

  static final class Order {
    long number;
  }

  static volatile long told, read;
  static volatile int stale;

  public static void main(String[] arguments) {
    Kit.main(
        () -> {
          Desk desk = Kit.root(arguments[1], Desk::new);
          for (int call = 0; arguments[0].equals("busy"); call++) {
            desk.call();
            if (call == 20) {
              Kit.say("busy");
            }
            Thread.sleep(1);
          }
          List<Order> orders = new ArrayList<>(); // As roots, they lie on all the stripes.
          for (int i = 0; i < 12; i++) {
            orders.add(Kit.root(arguments[1] + i, Order::new));
          }
          Kit.start(
              () -> {
                while (true) {
                  long number = told;
                  if (number == read) {
                    continue;
                  }
                  if (orders.get((int) (number % 12)).number != number) {
                    stale++;
                  }
                  read = number;
                }
              });
          long number = 0;
          for (long end = Kit.after(Integer.parseInt(arguments[2]));
              System.nanoTime() < end && stale < 3; ) {
            Order order = orders.get((int) (++number % 12));
            synchronized (desk) {
              desk.calls++;
              order.number = number;
            }
            told = number;
            while (read != number) {
              Thread.onSpinWait();
            }
          }
          Kit.say(
              stale
                  + " stale reads in "
                  + number
                  + ", with "
                  + Heap.connect().statistics().sectionsShipped()
                  + " sections shipped");
          Kit.expect("the second thread always sees the write", stale == 0);
        });
  }
}
