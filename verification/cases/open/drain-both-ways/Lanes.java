package check;

import static check.Kit.HUNG;
import static check.Kit.after;
import static check.Kit.expect;
import static check.Kit.outcome;
import static check.Kit.root;
import static check.Kit.start;

import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;

/** The program that {@code run} starts. */
public class Lanes {
  final BlockingQueue<Integer> pending = new LinkedBlockingQueue<>(List.of(1, 2, 3, 4, 5, 6));
  final BlockingQueue<Integer> retry = new LinkedBlockingQueue<>(List.of(7, 8, 9, 10, 11, 12));

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Lanes lanes = args[0].equals("shared") ? root("lanes", Lanes::new) : new Lanes();
          long end = after(3);
          Future<?> there = start(() -> move(lanes.pending, lanes.retry, end));
          Future<?> back = start(() -> move(lanes.retry, lanes.pending, end));
          boolean ended = outcome(15, there) != HUNG && outcome(10, back) != HUNG;
          if (expect("both threads end, with " + args[0] + " queues", ended)) {
            expect(
                "no element is lost or doubled", lanes.pending.size() + lanes.retry.size() == 12);
          }
        });
  }

  static boolean move(BlockingQueue<Integer> from, BlockingQueue<Integer> to, long end) {
    while (System.nanoTime() - end < 0) {
      from.drainTo(to, 2);
    }
    return true;
  }
}
