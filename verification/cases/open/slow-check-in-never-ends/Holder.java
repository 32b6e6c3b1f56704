package check;

import static check.Kit.await;
import static check.Kit.expect;
import static check.Kit.outcome;
import static check.Kit.root;
import static check.Kit.say;
import static check.Kit.start;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;

/** The program that {@code run} starts. */
public class Holder {
  byte[] bytes;
  int count;

  /** Looks up so many keys, and so has a grant for each. */
  static void lookUp(Map<Integer, Integer> map, int keys) throws Exception {
    List<Future<?>> threads = new ArrayList<>();
    for (int thread = 0; thread < 50; thread++) {
      int first = thread;
      threads.add(
          start(
              () -> {
                for (int key = first; key < keys; key += 50) {
                  map.get(key);
                }
                return null;
              }));
    }
    for (Future<?> thread : threads) {
      thread.get();
    }
  }

  /**
   * The arguments are the keys to look up, the megabytes of the batch, and a name for the trial.
   */
  public static void main(String[] args) {
    Kit.main(
        () -> {
          Holder large = root("large", Holder::new);
          Holder small = root("small", Holder::new);
          int keys = Integer.parseInt(args[0]);
          Map<Integer, Integer> map =
              root(
                  "map",
                  () -> {
                    Map<Integer, Integer> made = new ConcurrentHashMap<>();
                    for (int key = 0; key < keys; key++) {
                      made.put(key, key);
                    }
                    return made;
                  });
          lookUp(map, keys);
          say("ready");
          await("go");
          Object first =
              outcome(
                  25,
                  () -> {
                    synchronized (large) {
                      large.bytes = new byte[Integer.parseInt(args[1]) << 20];
                      say("releasing");
                    }
                    return "saved";
                  });
          Object second =
              outcome(
                  15,
                  () -> {
                    await("failed over");
                    synchronized (small) {
                      small.count++;
                    }
                    return "saved";
                  });
          say("The batch: " + first + "\nA small write afterwards: " + second);
          expect(
              "a node " + args[2] + " is served throughout",
              first.equals("saved") && second.equals("saved"));
        });
  }
}
