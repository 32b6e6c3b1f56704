package check;

import static check.Kit.HUNG;
import static check.Kit.await;
import static check.Kit.expect;
import static check.Kit.outcome;
import static check.Kit.root;
import static check.Kit.say;
import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.oneheap.Heap;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;

/** A node that frees seats for which nobody has paid. */
public class Holds {
  int freed;

  record Expire(Holds holds) implements Runnable {
    public void run() {
      synchronized (holds) {
        holds.freed++;
      }
    }
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          String name = args[0];
          ScheduledExecutorService later = Heap.connect().executor(name);
          Holds holds = root(name, Holds::new);
          later.submit(new Expire(holds)).get();
          later.schedule(new Expire(holds), 1, HOURS);
          say("ready");
          await(name + "-over");
          try {
            Future<?> expiry = later.schedule(new Expire(holds), 5, SECONDS);
            Object got = outcome(30, expiry);
            synchronized (holds) {
              say("  locks work, and " + holds.freed + " holds have expired");
            }
            expect("a task that is scheduled after the rush runs", got != HUNG);
          } catch (RuntimeException e) {
            // A node that has left the heap says so at each call, and its health check restarts it.
            expect(
                "a node that throws has left the heap: " + e,
                e.toString().matches("(?s).*(left|leave).*"));
          }
        });
  }
}
