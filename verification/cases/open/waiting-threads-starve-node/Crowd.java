package check;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Many virtual threads wait for one lock. Another thread, which has nothing to do with them, saves
 * changes.
 */
public class Crowd {
  static final int SAVES = 200;

  static class Counter {
    int count;

    synchronized int next() {
      return ++count;
    }
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          int threads = Integer.parseInt(args[0]);
          Counter gate = Kit.root("gate " + threads, Counter::new);
          Counter own = Kit.root("own " + threads, Counter::new);
          own.next();
          CountDownLatch held = new CountDownLatch(1);
          Kit.start(
              () -> {
                synchronized (gate) {
                  held.countDown();
                  Thread.sleep(Long.MAX_VALUE);
                }
                return null;
              });
          held.await();

          AtomicInteger arrived = new AtomicInteger();
          Map<String, Integer> thrown = new ConcurrentHashMap<>();
          for (int i = 0; i < threads; i++) {
            Thread.startVirtualThread(
                () -> {
                  arrived.incrementAndGet();
                  try {
                    gate.next();
                  } catch (RuntimeException e) {
                    thrown.merge(e.getClass().getSimpleName(), 1, Integer::sum);
                  }
                });
          }
          for (long end = Kit.after(30); arrived.get() < threads && System.nanoTime() < end; ) {
            Thread.sleep(100);
          }
          Thread.sleep(3_000);
          Kit.say(arrived + " threads wait");

          AtomicInteger saved = new AtomicInteger();
          long start = System.nanoTime();
          Object outcome =
              Kit.outcome(
                  40,
                  () -> {
                    while (saved.get() < SAVES) {
                      saved.set(own.next() - 1);
                    }
                    return "done";
                  });
          Kit.say(
              saved + " saves in " + (System.nanoTime() - start) / 1_000_000 + " ms: " + outcome);
          Kit.expect(
              "another thread makes " + SAVES + " saves within 40 s", "done".equals(outcome));
          Kit.say("The waiting threads threw " + thrown);
          Kit.expect("no waiting thread throws", thrown.isEmpty());
        });
  }
}
