package check;

import io.oneheap.Heap;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/**
 * 200 threads look up fares that are not cached yet: "locked" under their own sessions' locks, or
 * "unlocked".
 */
public class Fill {
  static class Session {}

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Heap heap = Heap.connect();
          Map<String, String> cache = heap.cache(args[0], Duration.ofMinutes(10), 10_000);
          AtomicLong count = new AtomicLong(), refused = new AtomicLong();
          String fare = "x".repeat(500);
          for (int i = 0; i < 200; i++) {
            Session session = heap.root(System.getProperty("oneheap.node.name") + i, Session::new);
            Kit.start(
                () -> {
                  while (true) {
                    String key = Long.toString(ThreadLocalRandom.current().nextLong());
                    try {
                      if (args[0].equals("locked")) {
                        synchronized (session) {
                          cache.computeIfAbsent(key, unused -> fare);
                        }
                      } else {
                        cache.computeIfAbsent(key, unused -> fare);
                      }
                      count.incrementAndGet();
                    } catch (RuntimeException e) {
                      if (refused.getAndIncrement() == 0) {
                        Kit.say("threw " + e);
                      }
                      Thread.sleep(100);
                    }
                  }
                });
          }
          for (; ; Thread.sleep(1000)) {
            Kit.say("wrote " + count + ", refused " + refused);
          }
        });
  }
}
