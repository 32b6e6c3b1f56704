package check;

import static check.Kit.after;
import static check.Kit.expect;
import static check.Kit.root;
import static check.Kit.say;

import io.oneheap.Heap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** A task that reports a counter, and resets it. */
public class Reports implements Runnable {
  final AtomicLong requests = new AtomicLong();
  final AtomicLong reports = new AtomicLong();

  @Override
  public void run() {
    long count = requests.get();
    for (long end = System.nanoTime() + 3_000_000_000L; System.nanoTime() < end; ) {
      LockSupport.parkNanos(10_000_000);
    }
    say("requests: " + count);
    requests.set(0);
    reports.incrementAndGet();
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Reports site = root(args[0], Reports::new);
          Future<?> task =
              Heap.connect()
                  .executor(args[0])
                  .scheduleWithFixedDelay(site, 0, 200, TimeUnit.MILLISECONDS);
          for (long end = after(45); site.reports.get() < 3 && System.nanoTime() < end; ) {
            if (args[0].equals("busy")) {
              site.requests.incrementAndGet();
            }
            Thread.sleep(5);
          }
          expect("the task has not ended", !task.isDone());
          expect("it has reported three times", site.reports.get() >= 3);
        });
  }
}
