package check;

import static check.Kit.after;
import static check.Kit.expect;
import static check.Kit.outcome;
import static check.Kit.root;
import static check.Kit.say;
import static check.Kit.start;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;

/** The program that {@code run} starts. */
public class Carts {
  static volatile Object local;
  final Map<String, Integer> items;
  final byte[] notes = new byte[10_000];

  Carts(boolean concurrent) {
    items = concurrent ? new ConcurrentHashMap<>() : new HashMap<>();
    for (int i = 0; i < 3; i++) {
      items.put("item " + i, i);
    }
  }

  /** Keeps 20 carts, and replaces one of them so many times a second. */
  static Object churn(
      Map<String, Carts> carts, String prefix, boolean concurrent, int perSecond, long end) {
    for (long i = 0, next = System.nanoTime(); System.nanoTime() < end; i++) {
      LockSupport.parkNanos((next += 1_000_000_000L / perSecond) - System.nanoTime());
      for (int j = 0; j < 20; j++) {
        local = new byte[10_000];
      } // What a request allocates for itself.
      carts.put(prefix + i % 20, new Carts(concurrent));
    }
    return "all saved";
  }

  /** The arguments are the kind of map in each cart, the carts a second, and the seconds. */
  public static void main(String[] args) {
    Kit.main(
        () -> {
          Map<String, Carts> carts = root("carts", () -> new ConcurrentHashMap<>());
          boolean concurrent = args[0].equals("ConcurrentHashMap");
          int each = Integer.parseInt(args[1]) / 8;
          long end = after(Integer.parseInt(args[2]));
          List<Future<?>> threads = new ArrayList<>();
          for (String prefix : "a b c d e f g h".split(" ")) {
            threads.add(start(() -> churn(carts, prefix, concurrent, each, end)));
          }
          Set<String> outcomes = new TreeSet<>();
          for (Future<?> thread : threads) {
            outcomes.add(outcome(120, thread).toString());
          }
          say("" + outcomes);
          expect("no write is refused", outcomes.equals(Set.of("all saved")));
        });
  }
}
