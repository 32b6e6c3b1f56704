package check;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;

/** A table that one node stores, and that the others only look things up in. */
public class Fares {
  static class Counter {
    int count;
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          ConcurrentHashMap<Integer, Integer> fares = Kit.root("fares", ConcurrentHashMap::new);
          int keys = Integer.parseInt(args[1]);
          if (args[0].equals("store")) {
            forEach(keys, key -> fares.put(key, -key));
            return;
          }
          AtomicInteger right = new AtomicInteger();
          forEach(keys, key -> right.addAndGet(fares.get(key) == -key ? 1 : 0));
          Kit.say("read " + right);
          Counter own = Kit.root(System.getProperty("oneheap.node.name"), Counter::new);
          count(own);
          Kit.say("ready");
          Kit.await("moved");
          long start = System.nanoTime();
          Object outcome = Kit.outcome(45, () -> count(own));
          Kit.say("After " + (System.nanoTime() - start) / 1_000_000 + " ms: " + outcome);
          Kit.expect("a failover only stalls a call", Integer.valueOf(2).equals(outcome));
          Kit.say("done");
          Kit.await("end");
        });
  }

  static int count(Counter counter) {
    synchronized (counter) {
      return ++counter.count;
    }
  }

  static void forEach(int keys, IntConsumer call) throws Exception {
    AtomicInteger next = new AtomicInteger();
    List<Future<?>> threads = new ArrayList<>();
    for (int i = 0; i < 128; i++) {
      threads.add(
          Kit.start(
              () -> {
                for (int key; (key = next.getAndIncrement()) < keys; ) {
                  call.accept(key);
                }
                return null;
              }));
    }
    for (Future<?> thread : threads) {
      thread.get();
    }
  }
}
