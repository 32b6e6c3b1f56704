package check;

import io.oneheap.Heap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import library.Sku;

/** An atomic body adds the keys x and y. Another thread adds only y. */
public class Stock {
  private final Map<Sku, Integer> counts = new ConcurrentHashMap<>();

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Kit.say("a key's hash is " + new Sku("x").hashCode());
          Heap.connect().registerValue(Sku.class, Sku::toString, Sku::new);
          Stock stock = Kit.root(args[0], Stock::new);
          if (args[1].equals("fill")) {
            stock.counts.put(new Sku("first"), 1);
            return;
          }
          stock.counts.put(new Sku("second"), 1);
          Future<?> both = Kit.start(stock::addBoth);
          Thread.sleep(700);
          Future<?> one = Kit.start(stock::addOne);
          List<Object> ends = List.of(Kit.outcome(10, both), Kit.outcome(2, one));
          Kit.expect("both are saved: " + ends, ends.equals(List.of("saved", "saved")));
        });
  }

  private String addBoth() {
    return Heap.connect()
        .atomically(
            List.of(this),
            () -> {
              counts.put(new Sku("x"), 1);
              pause();
              counts.put(new Sku("y"), 1);
              return "saved";
            });
  }

  private String addOne() {
    counts.put(new Sku("y"), 2);
    return "saved";
  }

  private static void pause() {
    for (long end = Kit.after(2); System.nanoTime() < end; ) {
      LockSupport.parkNanos(10_000_000);
    }
  }
}
