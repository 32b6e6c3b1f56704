package check;

import io.oneheap.Heap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Hands the executor 400,000 slow tasks, 200 to a batch, with the delay in seconds that it is
 * given.
 */
public class Mails {
  static class Outbox {}

  record Send(int number) implements Runnable {
    public void run() {
      try {
        Thread.sleep(1000);
      } catch (InterruptedException e) {
        throw new IllegalStateException(e);
      }
    }
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Heap heap = Heap.connect();
          ScheduledExecutorService mails = heap.executor("mails" + args[0]);
          AtomicInteger next = new AtomicInteger();
          List<Future<?>> threads = new ArrayList<>();
          for (int t = 0; t < 8; t++) {
            Outbox outbox = heap.root("outbox" + t, Outbox::new);
            threads.add(
                Kit.start(
                    () -> {
                      while (next.get() < 400_000) {
                        int first = next.getAndAdd(200);
                        heap.atomically(
                            List.of(outbox),
                            () -> {
                              for (int i = 0; i < 200; i++) {
                                mails.schedule(
                                    new Send(first + i),
                                    Integer.parseInt(args[0]),
                                    TimeUnit.SECONDS);
                              }
                            });
                        if (first % 20_000 == 0) {
                          Kit.say("gave " + first);
                        }
                      }
                      return null;
                    }));
          }
          for (Future<?> thread : threads) {
            thread.get();
          }
          System.gc();
          Kit.say(
              "done with "
                  + ((Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory()) >> 20)
                  + " MB of Java heap in use");
        });
  }
}
