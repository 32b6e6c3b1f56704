package check;

import static check.Kit.expect;
import static check.Kit.root;
import static check.Kit.say;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;

/** The program that {@code run} starts. */
public class Drain {
  static final int COUNT = 3000;

  final BlockingQueue<Integer> pending =
      new LinkedBlockingQueue<>(IntStream.range(0, COUNT).boxed().toList());
  final BlockingQueue<Integer> running = new LinkedBlockingQueue<>();

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Drain queues = root(args[0], Drain::new);
          if (args[1].equals("move")) {
            say("draining");
            queues.pending.drainTo(queues.running);
            Thread.sleep(60_000);
          } else if (args[1].equals("whole")) {
            queues.pending.drainTo(queues.running, 100);
          }
          List<Integer> both = new ArrayList<>(queues.pending);
          both.retainAll(new HashSet<>(queues.running));
          say(
              queues.pending.size()
                  + " pending, "
                  + queues.running.size()
                  + " running, in both: "
                  + both);
          expect(
              "each element is in exactly one queue",
              both.isEmpty() && queues.pending.size() + queues.running.size() == COUNT);
        });
  }
}
