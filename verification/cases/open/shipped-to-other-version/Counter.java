package check;

import check.rules.Prices;
import io.oneheap.Heap;
import java.util.concurrent.atomic.AtomicLong;

/** Charges the price that this node's own version of the rules gives. */
public final class Counter {
  final AtomicLong last = new AtomicLong();
  long takings;

  synchronized long charge() {
    long price = Prices.ticket();
    takings += price;
    return price;
  }

  long quote() {
    return last.updateAndGet(old -> Prices.ticket());
  }

  public static void main(String[] arguments) {
    Kit.main(
        () -> {
          Counter counter = Kit.root(arguments[0], Counter::new);
          long own = Prices.ticket(), calls = 0, charged = 0, quoted = 0;
          Kit.say("ready");
          Kit.await(arguments[0]);
          for (long end = Kit.after(4); System.nanoTime() < end; calls++) {
            if (counter.charge() != own) {
              charged++;
            }
            if (counter.quote() != own) {
              quoted++;
            }
          }
          Kit.say(
              "counted price "
                  + own
                  + ": of "
                  + calls
                  + " rounds, "
                  + charged
                  + " sections and "
                  + quoted
                  + " updates gave another. Shipped "
                  + Heap.connect().statistics().sectionsShipped());
          Kit.expect(arguments[0] + ": each call runs its own node's code", charged + quoted == 0);
        });
  }
}
