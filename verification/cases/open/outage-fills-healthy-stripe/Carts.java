package check;

import io.oneheap.HeapException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;

/** Threads that each replace one small object, again and again. Each uses one stripe only. */
public class Carts {
  static final int CARTS = 12;
  static final int ROUNDS = 1_000;

  static class Line {
    final String text = "x".repeat(20_000);
  }

  static class Cart {
    Line line;
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          List<Cart> carts = new ArrayList<>();
          for (int i = 0; i < CARTS; i++) {
            carts.add(Kit.root("basket " + i, Cart::new));
            replace(carts.get(i));
          }
          Kit.say("ready");
          Kit.await(args[0]);

          // A cart on a stripe that is down does not answer. The first that does is on a healthy
          // one.
          List<Future<?>> probes =
              carts.stream().<Future<?>>map(cart -> Kit.start(() -> replace(cart))).toList();
          Thread.sleep(4_000);
          Cart cart = null;
          for (int i = 0; i < CARTS && cart == null; i++) {
            if (Kit.outcome(0, probes.get(i)) instanceof Boolean) {
              cart = carts.get(i);
            }
          }
          if (cart == null) {
            throw new IllegalStateException("no cart is served");
          }

          int round = 0;
          try {
            for (; round < ROUNDS; round++) {
              replace(cart);
              Thread.sleep(25);
            }
          } catch (HeapException e) {
            Kit.say("After " + round + " rounds: " + e);
          }
          Kit.expect("a thread that keeps 20 KB on a healthy stripe is served", round == ROUNDS);
        });
  }

  static boolean replace(Cart cart) {
    synchronized (cart) {
      cart.line = new Line();
    }
    return true;
  }
}
