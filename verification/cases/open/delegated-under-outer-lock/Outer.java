package check;

import io.oneheap.Delegated;
import io.oneheap.UnshareableException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;

/**
 * A thread holds its cart's lock, and calls a marked method that uses the cart. Nobody else touches
 * the cart.
 */
public final class Outer {
  static final class Cart {
    final List<Integer> prices = new ArrayList<>();
    int total;
  }

  static final class Desk {
    final Cart cart = new Cart();
    long calls;

    @Delegated
    synchronized void addFee() {
      calls++;
      cart.total += 5;
    }

    @Delegated
    synchronized void discountLast() {
      calls++;
      cart.prices.set(2, 0);
    }

    @Delegated
    synchronized void wakeCart() {
      calls++;
      cart.notifyAll();
    }

    @Delegated
    synchronized boolean isCartLocked() {
      calls++;
      return Thread.holdsLock(cart);
    }
  }

  static int turns;

  static final Map<String, Function<Desk, Object>> CALLS =
      Map.of(
          "a loop sees what its own call has set further on",
              desk -> {
                synchronized (desk.cart) {
                  desk.cart.prices.clear();
                  desk.cart.prices.addAll(List.of(1, 2, 30));
                  int sum = 0;
                  for (int price : desk.cart.prices) {
                    if (price == 1) {
                      desk.discountLast();
                    }
                    sum += price;
                  }
                  return sum;
                }
              },
          "the caller may write a field after its own call has",
              desk -> {
                synchronized (desk.cart) {
                  int before = desk.cart.total;
                  desk.addFee();
                  desk.cart.total++;
                  return desk.cart.total - before;
                }
              },
          "the body may notify on its caller's lock",
              desk -> {
                synchronized (desk.cart) {
                  desk.wakeCart();
                  return "notified";
                }
              },
          "the body holds its caller's lock",
              desk -> {
                synchronized (desk.cart) {
                  return desk.isCartLocked();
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
