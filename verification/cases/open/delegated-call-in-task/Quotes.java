package check;

import io.oneheap.Delegated;
import io.oneheap.UnshareableException;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;

/**
 * A thread changes its cart under the cart's lock, and has a task ask a marked method for the
 * price.
 */
public final class Quotes {
  static final class Cart {
    int seats;
  }

  static final class Desk {
    final Cart cart = new Cart();
    int seatPrice = 10;

    @Delegated
    synchronized int quote(Cart cart) {
      return cart.seats * seatPrice;
    }
  }

  static int turns;

  static final Map<String, Function<Desk, Object>> CALLS =
      Map.of(
          "a task's call sees what its parent has written",
          desk -> {
            Cart cart = desk.cart;
            synchronized (cart) {
              cart.seats = 3;
              int price = CompletableFuture.supplyAsync(() -> desk.quote(cart)).join();
              cart.seats = 0;
              return price;
            }
          });

  /**
   * Its section counts on a static, so it stays in place and keeps bringing the lock to its node.
   */
  static void hold(AtomicReference<Desk> open) throws InterruptedException {
    for (int turn = 0; ; turn++) {
      Desk desk = open.get();
      for (int twice = 0; twice < 2; twice++) {
        synchronized (desk) {
          turns++;
        }
      }
      if (turn == 10) {
        Kit.say("holding");
      }
      Thread.sleep(2);
    }
  }

  /** Each call must give on the shared desk what it gives on an unshared one. */
  static void compare(AtomicReference<Desk> open) throws InterruptedException {
    for (var call : new TreeMap<>(CALLS).entrySet()) {
      Desk desk =
          new Desk(); // A lock with only one caller soon stays with it, so each call has its own.
      open.set(desk);
      Thread.sleep(50);
      Object expected = call.getValue().apply(new Desk()), other = null;
      int differed = 0;
      for (int round = 0; round < 40; round++) {
        Object got;
        try {
          got = call.getValue().apply(desk);
        } catch (RuntimeException e) {
          if (e instanceof UnshareableException || e.getCause() instanceof UnshareableException) {
            break;
          } // A clear refusal.
          got = e.getClass().getSimpleName();
        }
        if (!expected.equals(got)) {
          differed++;
          other = got;
        }
        Thread.sleep(8);
      }
      if (differed > 0) {
        Kit.say("  " + differed + " of 40 gave " + other + " for " + expected);
      }
      Kit.expect(call.getKey(), differed == 0);
    }
  }

  public static void main(String[] arguments) {
    Kit.main(
        () -> {
          AtomicReference<Desk> open =
              Kit.root(arguments[1], () -> new AtomicReference<>(new Desk()));
          if (arguments[0].equals("hold")) {
            hold(open);
          } else {
            compare(open);
          }
        });
  }
}
