package check;

import static check.Kit.expect;
import static check.Kit.outcome;
import static check.Kit.root;
import static check.Kit.say;

import java.util.Queue;
import java.util.concurrent.DelayQueue;
import java.util.concurrent.Delayed;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.TimeUnit;

/** The program that {@code run} starts. */
public class PutBack {
  record Job(int id) implements Delayed {
    @Override
    public long getDelay(TimeUnit unit) {
      return 0;
    }

    @Override
    public int compareTo(Delayed other) {
      return Integer.compare(id, ((Job) other).id);
    }
  }

  final PriorityBlockingQueue<Job> byPriority = new PriorityBlockingQueue<>();
  final DelayQueue<Job> byTime = new DelayQueue<>();

  public static void main(String[] args) {
    Kit.main(
        () -> {
          PutBack queues = args[0].equals("shared") ? root("queues", PutBack::new) : new PutBack();
          check(
              args[0] + " PriorityBlockingQueue.put",
              queues.byPriority,
              () -> queues.byPriority.put(new Job(1)));
          check(
              args[0] + " PriorityBlockingQueue.offer",
              queues.byPriority,
              () -> queues.byPriority.offer(new Job(2), 1, TimeUnit.SECONDS));
          check(args[0] + " DelayQueue.put", queues.byTime, () -> queues.byTime.put(new Job(1)));
          check(
              args[0] + " DelayQueue.offer",
              queues.byTime,
              () -> queues.byTime.offer(new Job(2), 1, TimeUnit.SECONDS));
        });
  }

  static void check(String name, Queue<Job> queue, Runnable put) throws Exception {
    int before = queue.size();
    Object flag =
        outcome(
            10,
            () -> {
              Thread.currentThread().interrupt();
              put.run();
              return Thread.interrupted();
            });
    if (!flag.equals(true)) {
      say(name + " gave " + flag);
    }
    expect(
        "the " + name + " adds the job and keeps the interrupt",
        flag.equals(true) && queue.size() == before + 1);
  }
}
