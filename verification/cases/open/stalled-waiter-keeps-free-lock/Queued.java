package check;

import static check.Kit.await;
import static check.Kit.expect;
import static check.Kit.outcome;
import static check.Kit.root;
import static check.Kit.say;
import static check.Kit.start;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;

/** The program that {@code run} starts. */
public class Queued {
  int count;

  synchronized int add() {
    return ++count;
  }

  /** Names one root whose stripe answers, and one whose stripe does not. */
  static void sort() throws Exception {
    List<Queued> all = new ArrayList<>();
    for (int i = 0; i < 8; i++) {
      all.add(root("lock" + i, Queued::new));
    }
    say("ready");
    await("frozen");
    List<Future<?>> writes = all.stream().<Future<?>>map(each -> start(each::add)).toList();
    Thread.sleep(1200);
    List<Boolean> done = writes.stream().map(Future::isDone).toList();
    say("near lock" + done.indexOf(true));
    for (Future<?> write : writes) {
      outcome(20, write);
    }
    say("far lock" + done.indexOf(false));
    System.exit(0);
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          if (args[0].equals("sort")) {
            sort();
          }
          Queued near = root(args[2], Queued::new);
          if (args[0].equals("other")) {
            near.add();
            say("ready");
            await(args[1] + "-ask");
            long start = System.nanoTime();
            Object outcome = outcome(45, near::add);
            long millis = (System.nanoTime() - start) / 1_000_000;
            say("after " + millis + " ms: " + outcome);
            expect(
                "a free lock on a healthy stripe is granted within 10 s",
                outcome instanceof Integer && millis < 10_000);
            return;
          }
          Queued far = root(args[3], Queued::new);
          CountDownLatch held = new CountDownLatch(1);
          start(
              () -> {
                held.await();
                synchronized (far) {
                  synchronized (near) {
                    return near.count;
                  }
                }
              });
          synchronized (near) {
            held.countDown();
            Thread.sleep(1000);
            say("queued");
            await(args[1] + "-leave");
          }
          say("left");
          Thread.sleep(100_000);
        });
  }
}
