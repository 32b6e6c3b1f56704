package check;

import io.oneheap.Heap;
import java.util.concurrent.atomic.AtomicLong;

/** An id generator that refuses a clock which goes back. */
public final class Ids {
  long lastMillis, sequence;

  synchronized long next() {
    long now = System.currentTimeMillis();
    if (now < lastMillis) {
      throw new IllegalStateException("The clock went back by " + (lastMillis - now) + " ms");
    }
    sequence = now == lastMillis ? sequence + 1 : 0;
    lastMillis = now;
    return now << 12 | sequence;
  }

  public static void main(String[] arguments) {
    Kit.main(
        () -> {
          Ids ids = Kit.root(arguments[0], Ids::new);
          AtomicLong calls = new AtomicLong(), refused = new AtomicLong();
          String[] worst = {""};
          Kit.say("ready");
          Kit.await(arguments[0]);
          long end = Kit.after(10);
          Thread[] threads = new Thread[4];
          for (int i = 0; i < threads.length; i++) {
            threads[i] =
                new Thread(
                    () -> {
                      while (System.nanoTime() < end) {
                        calls.incrementAndGet();
                        try {
                          ids.next();
                        } catch (IllegalStateException e) {
                          refused.incrementAndGet();
                          if (e.getMessage().length() >= worst[0].length()) {
                            worst[0] = e.getMessage();
                          }
                        }
                      }
                    });
            threads[i].start();
          }
          for (Thread thread : threads) {
            thread.join();
          }
          var statistics = Heap.connect().statistics();
          Kit.say(
              "counted "
                  + calls
                  + " calls, "
                  + statistics.sectionsShipped()
                  + " shipped, "
                  + statistics.grants()
                  + " grants, "
                  + refused
                  + " refused. "
                  + worst[0]);
          Kit.expect("the time under the lock never goes back", refused.get() == 0);
        });
  }
}
