package check;

import static check.Kit.expect;
import static check.Kit.outcome;
import static check.Kit.root;
import static check.Kit.say;
import static check.Kit.start;

import io.oneheap.BatchRefusedException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;

/** The program that {@code run} starts. */
public class Maps {
  private static final int PART = 200;
  private static final AtomicInteger parts = new AtomicInteger();

  static Map<Integer, Integer> oneEntry(String kind, int key) {
    Map<Integer, Integer> map =
        kind.equals("HashMap") ? new HashMap<>() : new ConcurrentHashMap<>();
    map.put(key, key);
    return map;
  }

  static Object fill(Map<Integer, Object[]> all, String kind, int wanted) {
    for (int number; (number = parts.getAndIncrement()) < wanted / PART; ) {
      Object[] part = new Object[PART];
      Arrays.setAll(part, i -> oneEntry(kind, i));
      all.put(number, part);
    }
    return "stored";
  }

  /** The arguments are the kind of map, and how many to store. */
  public static void main(String[] args) {
    Kit.main(
        () -> {
          Map<Integer, Object[]> all = root("all", () -> new ConcurrentHashMap<>());
          List<Future<?>> threads = new ArrayList<>();
          for (int i = 0; i < 64; i++) {
            threads.add(start(() -> fill(all, args[0], Integer.parseInt(args[1]))));
          }
          Map<String, Object> outcomes = new TreeMap<>();
          for (Future<?> thread : threads) {
            Object outcome = outcome(100, thread);
            outcomes.put(outcome.getClass().getName(), outcome);
          }
          say(
              "After about "
                  + (parts.get() - threads.size()) * PART
                  + " maps: "
                  + outcomes.values());
          expect(
              "all are stored, or a batch is refused",
              outcomes.values().stream()
                  .allMatch(
                      each -> each.equals("stored") || each instanceof BatchRefusedException));
        });
  }
}
