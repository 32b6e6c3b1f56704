package check;

import io.oneheap.Heap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.LinkedBlockingQueue;

/** A backlog of two million orders in a shared queue, and calls that look at it. */
public class Orders {
  public static void main(String[] args) {
    Kit.main(
        () -> {
          BlockingQueue<String> orders = Heap.connect().root("orders", LinkedBlockingQueue::new);
          Callable<?> call =
              switch (args[0]) {
                case "fill" -> () -> fill(orders);
                case "contains" -> () -> orders.contains("No such order");
                case "first" -> () -> orders.iterator().next();
                default -> () -> orders.removeIf(order -> order.startsWith("Order 500 "));
              };
          Object outcome = Kit.outcome(80, call);
          Kit.say(
              args[0]
                  + " gave "
                  + outcome
                  + ", and fetched "
                  + (Heap.connect().statistics().bytesReceived() >> 20)
                  + " MB");
          Kit.expect(args[0] + " returns", outcome != Kit.HUNG && !(outcome instanceof Throwable));
        });
  }

  static int fill(BlockingQueue<String> orders) {
    List<String> some = new ArrayList<>();
    for (int number = 0; number < 2_000_000; number++) {
      some.add(
          "Order "
              + number
              + " for a ticket from Larkspur to Foxglove, coach 7, seat 21, paid by card");
      if (some.size() == 10_000) {
        orders.addAll(some);
        some.clear();
      }
    }
    return orders.size();
  }
}
