package check;

import static check.Kit.after;
import static check.Kit.expect;
import static check.Kit.outcome;
import static check.Kit.root;
import static check.Kit.say;
import static check.Kit.start;

import java.util.concurrent.FutureTask;

/** The program that {@code run} starts. */
public class Deep {
  long count;

  synchronized long add() {
    return ++count;
  }

  synchronized long descend() {
    return descend() + 1;
  }

  synchronized void addAndOverflow() {
    count++;
    descend();
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Deep deep = root(args[0], Deep::new);
          for (int i = 0; i < 16; i++) {
            Deep other = root(args[0] + i, Deep::new);
            start(
                () -> {
                  while (true) {
                    other.add();
                  }
                });
          }
          FutureTask<Long> overflows =
              new FutureTask<>(
                  () -> {
                    long times = 0;
                    for (long until = after(20); System.nanoTime() < until; times++) {
                      try {
                        deep.addAndOverflow();
                      } catch (StackOverflowError expected) {
                        // The block has ended, as with any exception.
                      }
                    }
                    return times;
                  });
          (args[0].equals("virtual") ? Thread.ofVirtual() : Thread.ofPlatform()).start(overflows);
          Object times = outcome(35, overflows), next = outcome(10, deep::add);
          say("overflows: " + times);
          expect(
              "the node goes on, with every write",
              times instanceof Long all && next.equals(all + 1));
        });
  }
}
