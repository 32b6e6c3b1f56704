package check;

import static check.Kit.expect;
import static check.Kit.root;
import static check.Kit.say;

import io.oneheap.UnshareableException;
import java.util.concurrent.DelayQueue;
import java.util.concurrent.Delayed;
import java.util.concurrent.TimeUnit;

/** The program that {@code run} starts. */
public class Timers {
  /** The origin stands for a machine's boot, from which nanoTime counts. */
  static class Uptime {
    static final long ORIGIN = System.nanoTime();

    static long millis() {
      return (System.nanoTime() - ORIGIN) / 1_000_000;
    }
  }

  abstract static class Timer implements Delayed {
    @Override
    public int compareTo(Delayed other) {
      return Long.compare(getDelay(TimeUnit.MILLISECONDS), other.getDelay(TimeUnit.MILLISECONDS));
    }
  }

  static class ByWall extends Timer {
    final long due = System.currentTimeMillis();

    @Override
    public long getDelay(TimeUnit unit) {
      return unit.convert(due - System.currentTimeMillis(), TimeUnit.MILLISECONDS);
    }
  }

  static class ByUptime extends Timer {
    final long due = Uptime.millis();

    @Override
    public long getDelay(TimeUnit unit) {
      return unit.convert(due - Uptime.millis(), TimeUnit.MILLISECONDS);
    }
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          DelayQueue<Timer> timers = root(args[1], DelayQueue::new);
          if (args[0].equals("take")) {
            expect(
                "a timer by " + args[1] + " that is due comes out",
                timers.isEmpty() || timers.poll() != null);
            return;
          }
          Uptime.millis();
          Thread.sleep(3000);
          try {
            timers.add(args[1].equals("wall") ? new ByWall() : new ByUptime());
          } catch (UnshareableException e) {
            say("refused: " + e.getMessage());
          }
        });
  }
}
