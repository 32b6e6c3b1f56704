package check;

import static check.Kit.expect;
import static check.Kit.root;
import static check.Kit.say;

import java.util.ArrayList;
import java.util.Collections;
import java.util.ConcurrentModificationException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;

/** The program that {@code run} starts. */
public class Window {
  public static void main(String[] args) {
    Kit.main(
        () -> {
          check("CopyOnWriteArrayList", CopyOnWriteArrayList::new);
          check("synchronizedList", () -> Collections.synchronizedList(new ArrayList<>()));
        });
  }

  static void check(String name, Supplier<List<Integer>> make) {
    List<Integer> events = root(name, make);
    events.addAll(List.of(1, 2, 3, 4));
    List<Integer> archived = events.subList(0, 2);
    CompletableFuture.runAsync(
            () -> {
              events.remove(0);
              events.add(5);
            })
        .join();
    try {
      archived.clear();
    } catch (ConcurrentModificationException e) {
      say(name + " threw, as the JDK's does");
    }
    say(name + " holds " + events);
    expect("the " + name + " still has 3, which was never in the sublist", events.contains(3));
  }
}
