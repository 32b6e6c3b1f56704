package check;

import static check.Kit.expect;
import static check.Kit.root;
import static check.Kit.say;

import io.oneheap.UnshareableException;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The program that {@code run} starts. */
public class Entries {
  static final int COUNT = 12;

  /** Its hash covers all its fields, as a generated one does. */
  static class Order {
    final int id;
    boolean billed;

    Order(int id) {
      this.id = id;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Order order && order.id == id && order.billed == billed;
    }

    @Override
    public int hashCode() {
      return Objects.hash(id, billed);
    }
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          check(
              "setValue after the key has changed",
              LinkedHashMap::new,
              map -> {
                for (Map.Entry<Order, Integer> entry : map.entrySet()) {
                  entry.getKey().billed = true;
                  entry.setValue(1);
                }
              });
          check(
              "replaceAll after the keys have changed",
              LinkedHashMap::new,
              map -> {
                for (Order order : map.keySet()) {
                  order.billed = true;
                }
                map.replaceAll((order, amount) -> 1);
              });
          check(
              "setValue under a comparator that keeps ties",
              () -> new TreeMap<>((one, other) -> one.id < other.id ? -1 : 1),
              map -> map.entrySet().forEach(entry -> entry.setValue(1)));
        });
  }

  static void check(
      String name, Supplier<Map<Order, Integer>> make, Consumer<Map<Order, Integer>> setAllToOne) {
    Map<Order, Integer> map = root(name, make);
    try {
      synchronized (map) {
        for (int id = 0; id < COUNT; id++) {
          map.put(new Order(id), 0);
        }
      }
      synchronized (map) {
        setAllToOne.accept(map);
      }
    } catch (UnshareableException e) {
      say(name + " was refused: " + e.getMessage());
      return;
    }
    say("the values are " + map.values());
    expect(
        name + " gives each entry its new value",
        List.copyOf(map.values()).equals(Collections.nCopies(COUNT, 1)));
  }
}
