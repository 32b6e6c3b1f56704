package check;

import static check.Kit.after;
import static check.Kit.expect;
import static check.Kit.root;
import static check.Kit.say;
import static check.Kit.start;

import io.oneheap.Heap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Supplier;

/** The program that {@code run} starts. */
public class Token {
  final Map<Integer, String> holders = new ConcurrentHashMap<>(Map.of(0, "token"));
  int at;

  void pass() {
    holders.put(at + 1, holders.remove(at));
    at++;
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Heap heap = Heap.connect();
          Token token = root("token", Token::new);
          while (args[0].equals("move")) {
            heap.atomically(List.of(token), token::pass);
            if (token.at == 20) {
              say("moving");
            }
          }
          Map<Integer, String> map = token.holders;
          Map<String, Supplier<Integer>> calls = new TreeMap<>();
          calls.put("size", map::size);
          calls.put("isEmpty", () -> map.isEmpty() ? 0 : 1);
          calls.put("keySet().toArray", () -> map.keySet().toArray().length);
          boolean whole = args[0].equals("snapshots");
          long end = after(whole ? 4 : 15);
          Map<String, Future<?>> results = new TreeMap<>();
          calls.forEach(
              (name, call) ->
                  results.put(
                      name,
                      start(
                          () -> {
                            Map<Integer, Integer> seen = new TreeMap<>();
                            while (System.nanoTime() < end) {
                              seen.merge(whole ? heap.snapshot(call) : call.get(), 1, Integer::sum);
                            }
                            return seen;
                          })));
          for (var result : results.entrySet()) {
            Map<?, ?> seen = (Map<?, ?>) result.getValue().get();
            say(result.getKey() + ", how often each count of entries came: " + seen);
            expect(result.getKey() + " shows no half of a batch", seen.keySet().equals(Set.of(1)));
          }
        });
  }
}
