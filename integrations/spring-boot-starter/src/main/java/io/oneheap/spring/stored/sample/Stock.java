package io.oneheap.spring.stored.sample;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Something that many carts want, under its own monitor. */
public final class Stock {
  private final Map<Integer, Cart.Line> held = new HashMap<>();
  private final int[] sizes = new int[16];
  private int free = 100;

  /** Only woven code makes a map that can be shared. */
  public static Map<Integer, Stock> newTable() {
    return new ConcurrentHashMap<>();
  }

  void take(int number, Cart.Line line) {
    if (held.put(number % 50, line) == null) {
      free--;
    }
    sizes[number % sizes.length]++;
  }

  void giveBack(int number) {
    if (held.containsKey(number % 50)) {
      held.remove(number % 50);
      free++;
    }
  }

  /** Takes no lock. */
  public String page() {
    StringBuilder page = new StringBuilder().append(free).append(sizes[0]);
    held.forEach((number, line) -> page.append(line.quantity));
    return page.toString();
  }
}
