package check;

import static check.Kit.expect;
import static check.Kit.outcome;
import static check.Kit.root;
import static check.Kit.say;

import io.oneheap.BatchRefusedException;
import io.oneheap.Heap;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** A body reads a map, another thread changes a key, and the body then overwrites that key. */
public class Overwrites {
  public static void main(String[] args) {
    Kit.main(() -> run(args[0].equals("control")));
  }

  static void run(boolean isControl) throws Exception {
    Map<String, String> sold =
        isControl
            ? root("sorted", ConcurrentSkipListMap::new)
            : root("sold", ConcurrentHashMap::new);
    sold.put("seat 1", "Ann");
    race(
        "a put of a key that a walk found free is refused",
        () -> new HashSet<>(sold.keySet()).contains("seat 2"),
        () -> sold.put("seat 2", "Bob"),
        () -> sold.put("seat 2", "Cy"));
    Map<String, Integer> fares =
        isControl
            ? root("fares", ConcurrentHashMap::new)
            : Heap.connect().cache("cached fares", Duration.ofHours(1), 1000);
    fares.putAll(Map.of("day", 1, "night", 1));
    race(
        "a replace over a changed value is refused",
        () -> fares.get("day"),
        () -> fares.put("day", 5),
        () -> fares.replace("day", 2));
    race(
        "a put over a removal is refused",
        () -> fares.get("night"),
        () -> fares.remove("night"),
        () -> fares.put("night", 2));
  }

  static void race(String what, Runnable read, Runnable other, Runnable write) throws Exception {
    Heap heap = Heap.connect();
    CompletableFuture<Void> hasRead = new CompletableFuture<>();
    CompletableFuture<Void> changed = new CompletableFuture<>();
    Kit.start(
        () -> {
          hasRead.join();
          other.run();
          return changed.complete(null);
        });
    Object result =
        outcome(
            30,
            () ->
                heap.atomically(
                    List.of(heap.lock(what)),
                    () -> {
                      read.run();
                      hasRead.complete(null);
                      changed.join();
                      write.run();
                      return "saved";
                    }));
    say(result.toString());
    expect(what, result instanceof BatchRefusedException);
  }
}
