package check;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Arguments: "fair" or "unfair", the threads, and whether this node takes all permits once, for 0.3
 * s. Apart from that there are far more permits than threads.
 */
public class Checkouts {
  static volatile boolean stopped;

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Semaphore permits =
              Kit.root(args[0], () -> new Semaphore(10_000, args[0].equals("fair")));
          for (int i = 0; i < 200; i++) {
            if (permits.tryAcquire(5, TimeUnit.SECONDS)) {
              permits.release();
            }
          }
          Kit.say("ready");
          Kit.await(args[0]);
          AtomicLong served = new AtomicLong(),
              refused = new AtomicLong(),
              longest = new AtomicLong();
          List<Future<?>> threads = new ArrayList<>();
          for (int i = Integer.parseInt(args[1]); i > 0; i--) {
            threads.add(
                Kit.start(
                    () -> {
                      while (!stopped) {
                        long start = System.nanoTime();
                        boolean has =
                            permits.tryAcquire(Long.getLong("limit"), TimeUnit.MILLISECONDS);
                        longest.accumulateAndGet(
                            (System.nanoTime() - start) / 1_000_000, Math::max);
                        (has ? served : refused).incrementAndGet();
                        Thread.sleep(10);
                        if (has) {
                          permits.release();
                        }
                      }
                      return null;
                    }));
          }
          long before = 0, after = 0, refusals = 0;
          for (int step = 1; step <= 11; step++) {
            Thread.sleep(5000);
            after = served.getAndSet(0);
            refusals = refused.getAndSet(0);
            Kit.say(
                "after "
                    + 5 * step
                    + " s: "
                    + after
                    + " served, "
                    + refusals
                    + " refused, the longest call "
                    + longest.getAndSet(0)
                    + " ms, "
                    + permits.availablePermits()
                    + " permits free");
            if (step == 5) {
              before = after;
            }
            if (step == 5 && args[2].equals("shortage")) {
              runOut(permits);
            }
          }
          stopped = true;
          for (Future<?> thread : threads) {
            thread.get();
          }
          Kit.expect(
              "at the end it serves at least a quarter as many as before", 4 * after >= before);
          Kit.expect("at the end nobody is told that there is no permit", refusals == 0);
        });
  }

  private static void runOut(Semaphore permits) {
    int taken = 0;
    for (long end = System.nanoTime() + 300_000_000; System.nanoTime() < end; ) {
      taken += permits.drainPermits();
    }
    permits.release(taken);
  }
}
