package io.oneheap.systemtests.upgrade;

import io.oneheap.Heap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What the directories in {@code data-formats} hold. Commits 130cf81 (format 1) and 54028c1 (format
 * 2) each ran {@link #main} twice, on a lone server with tiny log files that was then killed. The
 * snapshot has part of the first run, and the log has the rest. Never write those files again.
 */
final class StoredShop {
  static final int ORDERS_PER_RUN = 10;

  static final class Order {
    final StoredShop shop;
    final int number;
    String state = "open";

    Order(StoredShop shop, int number) {
      this.shop = shop;
      this.number = number;
    }
  }

  final List<Order> orders = new ArrayList<>();
  final Map<String, Order> byName = new ConcurrentHashMap<>();
  final AtomicLong cents = new AtomicLong();
  final int[] squares = new int[3 * ORDERS_PER_RUN];

  /** Adds an order, closes the one before it, and takes that one out of the map if it is even. */
  synchronized void order() {
    int number = orders.size();
    Order order = new Order(this, number);
    if (number > 0) {
      orders.get(number - 1).state = "closed";
    }
    orders.add(order);
    squares[number] = number * number;
    byName.put("order " + number, order);
    if (number % 2 == 1) {
      byName.remove("order " + (number - 1));
    }
    cents.addAndGet(100);
  }

  public static void main(String[] args) {
    StoredShop shop = Heap.connect().root("shop", StoredShop::new);
    for (int i = 0; i < ORDERS_PER_RUN; i++) {
      shop.order();
    }
  }
}
