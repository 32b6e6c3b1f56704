package check;

import static check.Kit.expect;
import static check.Kit.root;
import static check.Kit.say;

import io.oneheap.UnshareableException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The program that {@code run} starts. */
public class Callbacks {
  public static void main(String[] args) {
    Kit.main(
        () -> {
          List<Integer> six = List.of(1, 2, 3, 4, 5, 6);
          check(
              "LinkedList trimmed to four",
              () -> new LinkedList<>(six),
              list -> list.removeIf(any -> list.size() > 4),
              "[3, 4, 5, 6]");
          check(
              "ConcurrentLinkedQueue trimmed to four",
              () -> new ConcurrentLinkedQueue<>(six),
              queue -> queue.removeIf(any -> queue.size() > 4),
              "[3, 4, 5, 6]");
          check(
              "LinkedList without its duplicates",
              () -> new LinkedList<>(List.of(1, 2, 1)),
              list -> list.removeIf(each -> Collections.frequency(list, each) > 1),
              "[2, 1]");
          check(
              "ConcurrentLinkedQueue whose third delivery fails",
              () -> new ConcurrentLinkedQueue<>(six),
              Callbacks::deliver,
              "[3, 4, 5, 6]");
          check(
              "TreeMap of running totals",
              () -> new TreeMap<>(Map.of(1, 10, 2, 20, 3, 30)),
              map -> map.replaceAll((day, amount) -> amount + map.getOrDefault(day - 1, 0)),
              "{1=10, 2=30, 3=60}");
          check(
              "TreeMap whose function puts",
              () -> new TreeMap<>(Map.of(1, 10, 2, 20)),
              map ->
                  map.replaceAll(
                      (day, amount) -> {
                        if (day == 2) {
                          map.put(1, 99);
                        }
                        return amount;
                      }),
              "{1=99, 2=20}");
          int[] at = {0};
          check(
              "ArrayList of running totals",
              () -> new ArrayList<>(List.of(1, 2, 3, 4)),
              list -> list.replaceAll(each -> at[0]++ == 0 ? each : each + list.get(at[0] - 2)),
              "[1, 3, 6, 10]");
        });
  }

  static void deliver(Queue<Integer> queue) {
    try {
      queue.removeIf(each -> 6 / (3 - each) > 0);
    } catch (ArithmeticException expected) {
      // The first two are delivered, and must be gone.
    }
  }

  static <T> void check(String name, Supplier<T> make, Consumer<T> change, String expected) {
    T collection = root(name, make);
    try {
      synchronized (collection) {
        change.accept(collection);
      }
    } catch (UnshareableException e) {
      say(name + " was refused: " + e.getMessage());
      return;
    }
    say("expected " + expected + ", got " + collection);
    expect("the " + name + " is as in the JDK", collection.toString().equals(expected));
  }
}
