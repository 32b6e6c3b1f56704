package check;

import io.oneheap.HeapException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/** One thread alone uses each cart, under an outer lock. Other nodes keep two stocks' locks hot. */
public class Carts {
  static class Stock {
    long uses;
  }

  static class Cart {
    final ReentrantReadWriteLock outer = new ReentrantReadWriteLock();
    final List<Integer> items = new ArrayList<>();
    int visits;
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Stock seats = Kit.root("seats", Stock::new);
          Stock meals = Kit.root("meals", Stock::new);
          if (args[0].equals("heat")) {
            List.of(seats, meals, seats, meals).forEach(stock -> Kit.start(() -> heat(stock)));
            Kit.say("heating");
            Thread.sleep(600_000);
          }
          int refused = 0;
          for (int i = 0; i < 50; i++) {
            Cart cart = Kit.root(args[0] + i, Cart::new);
            Lock outer = args[0].equals("read") ? cart.outer.readLock() : cart.outer.writeLock();
            refused += fill(cart, outer, seats, meals) ? 0 : 1;
          }
          Kit.expect("no cart is refused (" + refused + " of 50 were)", refused == 0);
        });
  }

  private static Object heat(Stock stock) throws InterruptedException {
    while (true) {
      synchronized (stock) {
        stock.uses++;
      }
      Thread.sleep(1);
    }
  }

  private static boolean fill(Cart cart, Lock outer, Stock seats, Stock meals) {
    try {
      outer.lock();
      try {
        size(seats, cart);
        synchronized (cart) {
          cart.items.add(1);
          visit(meals, cart); // This call carries the addition.
        }
        add(seats, cart);
      } finally {
        outer.unlock();
      }
      return true;
    } catch (HeapException e) {
      return false;
    }
  }

  private static int size(Stock stock, Cart cart) {
    synchronized (stock) {
      stock.uses++;
      return cart.items.size();
    }
  }

  private static void visit(Stock stock, Cart cart) {
    synchronized (stock) {
      cart.visits++;
    }
  }

  private static void add(Stock stock, Cart cart) {
    synchronized (stock) {
      stock.uses++;
      cart.items.add(1);
    }
  }
}
