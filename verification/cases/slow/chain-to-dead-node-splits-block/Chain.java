package check;

import static check.Kit.await;
import static check.Kit.root;
import static check.Kit.say;

import io.oneheap.Heap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Each node plays one link in a chain of waits. */
public class Chain {
  static final class Till {
    int cash;

    synchronized int add() {
      return ++cash;
    }
  }

  final Till far = new Till();
  final Till middle = new Till();
  final Till shop = new Till();
  final AtomicInteger sales = new AtomicInteger();
  final Map<String, Integer> receipts = new ConcurrentHashMap<>();

  void sell() {
    synchronized (shop) {
      shop.cash++;
      sales.incrementAndGet();
      receipts.put("last", 1);
    }
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Chain chain = root(args[0], Chain::new);
          if (args[1].equals("idle")) {
            chain.far.add();
          }
          if (args[1].equals("seller")) {
            chain.sell();
          }
          say("ready");
          await(args[0]);
          if (args[1].equals("third")) {
            synchronized (chain.middle) {
              chain.far.add();
            }
          } else if (args[1].equals("second")) {
            Thread.sleep(500);
            chain.receipts.compute("last", (key, old) -> chain.middle.add());
          } else if (args[1].equals("seller")) {
            Thread.sleep(1500);
            long before = Heap.connect().statistics().batches();
            chain.sell();
            say("batches " + (Heap.connect().statistics().batches() - before));
          }
          await("never");
        });
  }
}
