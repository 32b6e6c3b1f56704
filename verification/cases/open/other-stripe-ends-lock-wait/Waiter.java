package check;

import static check.Kit.await;
import static check.Kit.expect;
import static check.Kit.outcome;
import static check.Kit.root;
import static check.Kit.say;
import static check.Kit.start;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Future;

/** The program that {@code run} starts. */
public class Waiter {
  int count;

  synchronized int add(int millis) throws InterruptedException {
    Thread.sleep(millis);
    return ++count;
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          List<Waiter> all = new ArrayList<>();
          for (int i = 0; i < 8; i++) {
            all.add(root(args[0] + i, Waiter::new));
          }
          say("ready");
          await(args[0]);
          Waiter spared = null; // One whose stripe is up.
          for (Waiter each : all) {
            if (spared == null && outcome(2, () -> each.add(0)).equals(1)) {
              spared = each;
            }
          }
          Waiter lock = Objects.requireNonNull(spared);
          Future<?> holder = start(() -> lock.add(9000));
          Thread.sleep(500);
          Object waited = outcome(30, () -> lock.add(0)), held = outcome(30, holder);
          say("the holder: " + held);
          say("the waiter: " + waited);
          expect(
              "both sections on the healthy stripe are saved", held.equals(2) && waited.equals(3));
        });
  }
}
