package check;

import static check.Kit.root;
import static check.Kit.say;
import static check.Kit.start;

import io.oneheap.Heap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/** An atomic body reads many prices in a skip list, and then raises them all. */
public class Prices {
  static final int COUNT = 4000;
  final ConcurrentSkipListMap<String, Integer> prices = new ConcurrentSkipListMap<>();

  void raiseAll() {
    int[] old = new int[COUNT];
    for (int i = 0; i < COUNT; i++) {
      old[i] = prices.get("item " + i);
      LockSupport.parkNanos(2_000_000);
    }
    long began = System.nanoTime();
    for (int i = 0; i < COUNT; i++) {
      prices.put("item " + i, old[i] + 1);
    }
    say("millis " + (System.nanoTime() - began) / 1_000_000);
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Prices shop = root(args[0], Prices::new);
          Map<String, Integer> all = new TreeMap<>();
          for (int i = 0; i < COUNT; i++) {
            all.put("item " + i, i);
          }
          shop.prices.putAll(all);
          AtomicBoolean isOver = new AtomicBoolean();
          if (args[0].equals("busy")) {
            start(
                () -> {
                  for (int offer = 0; !isOver.get(); offer++) {
                    shop.prices.put("special offer", offer);
                  }
                  return null;
                });
          }
          Heap.connect().atomically(List.of(shop), shop::raiseAll);
          isOver.set(true);
        });
  }
}
