package check;

import static check.Kit.expect;
import static check.Kit.outcome;
import static check.Kit.root;
import static check.Kit.say;

import io.oneheap.Heap;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;

/** A body looks at a collection, another thread adds to it, and the body then adds too. */
public class Tags {
  public static void main(String[] args) {
    Kit.main(() -> run(args[0]));
  }

  static void run(String how) throws Exception {
    boolean isControl = how.equals("control");
    Set<String> hashed = root(how + " hashed", Tags::newKeySet);
    Set<String> sorted = root(how + " sorted", ConcurrentSkipListSet::new);
    List<String> tags = List.of("night", "sleeper");
    for (Set<String> set : List.of(hashed, sorted)) {
      race(
          "a body adds to a " + (set == hashed ? "key set" : "skip list set"),
          () -> set.containsAll(tags),
          () -> set.add("night"),
          isControl ? () -> tags.forEach(set::add) : () -> set.addAll(tags));
    }
    Map<String, Integer> fares =
        isControl
            ? root("fares", ConcurrentHashMap::new)
            : Heap.connect().cache("cached fares", Duration.ofHours(1), 1000);
    fares.put("night", 1);
    race(
        "a body puts after it has read only the size",
        fares::size,
        () -> fares.put("night", 2),
        () -> fares.put("night", 3));
  }

  static Set<String> newKeySet() {
    return ConcurrentHashMap.newKeySet();
  }

  static void race(String what, Runnable look, Runnable other, Runnable write) throws Exception {
    Heap heap = Heap.connect();
    CompletableFuture<Void> looked = new CompletableFuture<>();
    CompletableFuture<Void> changed = new CompletableFuture<>();
    Kit.start(
        () -> {
          looked.join();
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
                      look.run();
                      looked.complete(null);
                      changed.join();
                      write.run();
                      return "saved";
                    }));
    say(result.toString());
    expect(what, result.equals("saved"));
  }
}
