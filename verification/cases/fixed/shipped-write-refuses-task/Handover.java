package check;

import io.oneheap.Heap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;

/**
 * A thread reads a total, changes it in a hot section, and then waits for a task that changes it
 * again. Nothing races.
 */
public final class Handover {
  static final class Cart {
    int total;
  }

  static final class Desk {
    final Cart cart = new Cart();
    final Object audit = new Object();
    long calls;
  }

  static int turns;

  static final Map<String, Function<Desk, Object>> CALLS =
      Map.of(
          "a task may write what its parent's section has written",
          desk -> {
            synchronized (desk.cart) {
              int before = desk.cart.total;
              synchronized (desk) {
                desk.calls++;
                desk.cart.total += 5;
              }
              return CompletableFuture.<Object>supplyAsync(
                      () -> {
                        synchronized (desk.audit) {
                          return ++desk.cart.total - before;
                        }
                      })
                  .exceptionally(e -> e.getCause().getClass().getSimpleName())
                  .join();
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

  /** Each call must give on the hot shared desk what it gives on an unshared one. */
  static void compare(AtomicReference<Desk> open) throws InterruptedException {
    for (var call : new TreeMap<>(CALLS).entrySet()) {
      Desk desk =
          new Desk(); // A lock with only one caller soon stays with it, so each call has its own.
      open.set(desk);
      Thread.sleep(50);
      Object expected = call.getValue().apply(new Desk()), other = null;
      long before = Heap.connect().statistics().sectionsShipped();
      int differed = 0;
      for (int round = 0; round < 60; round++) {
        Object got = call.getValue().apply(desk);
        if (!expected.equals(got)) {
          differed++;
          other = got;
        }
        Thread.sleep(8);
      }
      long shipped = Heap.connect().statistics().sectionsShipped() - before;
      Kit.say(
          "  "
              + shipped
              + " of 60 shipped"
              + (differed == 0 ? "" : ", and " + differed + " gave " + other + " for " + expected));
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
