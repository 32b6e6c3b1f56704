package check;

import static check.Kit.after;
import static check.Kit.expect;
import static check.Kit.root;
import static check.Kit.start;

import java.util.concurrent.atomic.AtomicLong;

/** A long job that shows that it is alive. */
public class Job {
  final AtomicLong heartbeat = new AtomicLong();
  double result;

  double work(boolean sleeps) throws InterruptedException {
    double sum = 0;
    synchronized (this) {
      for (long end = System.nanoTime() + 30_000_000_000L; System.nanoTime() < end; ) {
        result = sum;
        heartbeat.incrementAndGet();
        if (sleeps) {
          Thread.sleep(100);
        }
        for (int i = 0; !sleeps && i < 3_000_000; i++) {
          sum = Math.sqrt(sum + i);
        }
      }
    }
    return sum;
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Job job = root(args[0], Job::new);
          boolean sleeps = args[0].equals("sleeps");
          start(() -> job.work(sleeps));
          for (long end = after(10); job.heartbeat.get() == 0 && System.nanoTime() < end; ) {
            Thread.sleep(100);
          }
          expect("another thread sees a heartbeat within 10 s", job.heartbeat.get() != 0);
        });
  }
}
