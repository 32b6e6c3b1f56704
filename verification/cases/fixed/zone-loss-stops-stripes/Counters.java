package check;

import static check.Kit.await;
import static check.Kit.root;
import static check.Kit.say;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/** Adds to counters on all stripes from four threads until it is told to stop, or sums them. */
public class Counters {
  long count;

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Counters[] all = new Counters[32];
          for (int i = 0; i < all.length; i++) {
            all[i] = root("counter " + i, Counters::new);
          }
          if (args[0].equals("sum")) {
            long sum = 0;
            for (Counters one : all) {
              synchronized (one) {
                sum += one.count;
              }
            }
            say("sum " + sum);
            return;
          }
          AtomicBoolean stop = new AtomicBoolean();
          AtomicLong saved = new AtomicLong();
          Thread[] threads = new Thread[4];
          for (int i = 0; i < threads.length; i++) {
            threads[i] =
                new Thread(
                    () -> {
                      while (!stop.get()) {
                        Counters one = all[ThreadLocalRandom.current().nextInt(all.length)];
                        try {
                          synchronized (one) {
                            one.count++;
                          }
                          if (saved.incrementAndGet() % 20 == 0) {
                            say("saved " + saved);
                          }
                        } catch (RuntimeException e) {
                          say("threw " + e);
                        }
                      }
                    });
            threads[i].start();
          }
          await("stop");
          stop.set(true);
          for (Thread thread : threads) {
            thread.join();
          }
          say("total " + saved);
        });
  }
}
