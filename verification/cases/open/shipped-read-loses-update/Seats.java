package check;

import io.oneheap.BatchRefusedException;
import io.oneheap.Heap;

/**
 * Each JVM has one seller thread, which counts under its own cart's lock and reads through a
 * synchronized getter.
 */
public final class Seats {
  static final class Cart {
    int seats;
  }

  int sold;

  synchronized int sold() {
    return sold;
  }

  public static void main(String[] arguments) {
    Kit.main(
        () -> {
          Seats show = Kit.root(arguments[1], Seats::new);
          if (arguments[0].equals("count")) {
            Kit.say("total " + Heap.connect().snapshot(() -> show.sold));
            return;
          }
          Cart cart = Kit.root(arguments[1] + arguments[0], Cart::new);
          Kit.say("ready");
          Kit.await(arguments[1]);
          int returned = 0, refused = 0;
          for (long end = Kit.after(8); System.nanoTime() < end; ) {
            try {
              synchronized (cart) {
                int sold = show.sold();
                cart.seats++;
                show.sold = sold + 1;
              }
              returned++;
            } catch (BatchRefusedException e) {
              refused++;
            }
          }
          Kit.say(
              "refused " + refused + ", shipped " + Heap.connect().statistics().sectionsShipped());
          Kit.say("returned " + returned);
        });
  }
}
