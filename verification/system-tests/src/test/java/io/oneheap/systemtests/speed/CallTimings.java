package io.oneheap.systemtests.speed;

import io.oneheap.systemtests.harness.TestCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Times what reading one moment costs a call, on cached objects and on unshared ones. */
class CallTimings {
  private static final int ITEMS = 1000;

  @RegisterExtension static final TestCluster CLUSTER = Stopwatch.cluster();

  private static final class Item {
    int free = 1;
    int sold = 2;
    volatile int flag;

    int free() {
      return free;
    }

    int total() {
      return free + sold;
    }

    synchronized int locked() {
      return free;
    }
  }

  private static final class Shelf {
    final List<Item> items = new ArrayList<>();

    Shelf() {
      for (int i = 0; i < ITEMS; i++) {
        items.add(new Item());
      }
    }

    Object inOneCall(Item[] all) {
      int sum = 0;
      for (Item item : all) {
        sum += item.free();
      }
      return sum;
    }
  }

  @Test
  void calls() {
    for (boolean shared : new boolean[] {false, true}) {
      String table =
          Stopwatch.node(CLUSTER)
              .call(
                  heap -> {
                    Shelf root = heap.root("shelf", Shelf::new);
                    return table(shared ? root : new Shelf());
                  });
      System.out.println((shared ? "Shared\n" : "Unshared\n") + table);
    }
  }

  private static String table(Shelf shelf) throws Exception {
    Item[] all = shelf.items.toArray(new Item[0]);
    AtomicInteger local = new AtomicInteger();
    return row("One field, inside a call", n -> shelf.inOneCall(all))
        + row("One field, outside any call", n -> fields(all))
        + row("A method that reads two fields", n -> totals(all))
        + row("A synchronized getter", n -> lockedFields(all))
        + row("A volatile field", n -> flags(all))
        + row("An unshared AtomicInteger.get", n -> gets(local))
        + row("An element of a stream", n -> shelf.items.stream().mapToInt(Item::total).sum());
  }

  private static String row(String name, Stopwatch.Call call) throws Exception {
    for (int warming = 0; warming < 3; warming++) {
      Stopwatch.time(call);
    }
    return "| %s | %s |%n".formatted(name, Stopwatch.text(Stopwatch.time(call) / ITEMS));
  }

  // Each has a loop of its own, so that the compiler sees one callee.

  private static int fields(Item[] all) {
    int sum = 0;
    for (Item item : all) {
      sum += item.free();
    }
    return sum;
  }

  private static int totals(Item[] all) {
    int sum = 0;
    for (Item item : all) {
      sum += item.total();
    }
    return sum;
  }

  private static int lockedFields(Item[] all) {
    int sum = 0;
    for (Item item : all) {
      sum += item.locked();
    }
    return sum;
  }

  private static int flags(Item[] all) {
    int sum = 0;
    for (Item item : all) {
      sum += item.flag;
    }
    return sum;
  }

  private static int gets(AtomicInteger atomic) {
    int sum = 0;
    for (int i = 0; i < ITEMS; i++) {
      sum += atomic.get();
    }
    return sum;
  }
}
