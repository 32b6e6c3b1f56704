package check;

import static check.Kit.await;
import static check.Kit.say;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.oneheap.Heap;
import java.util.concurrent.ScheduledExecutorService;

/**
 * One node schedules a task, and leaves it to another, which has not yet needed a thread for one.
 */
public class Holds {
  record Expire() implements Runnable {
    public void run() {
      say("expired");
    }
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          ScheduledExecutorService later = Heap.connect().executor("holds");
          say("ready");
          await(args[0]);
          later.schedule(new Expire(), 5, SECONDS);
          later.shutdown();
        });
  }
}
