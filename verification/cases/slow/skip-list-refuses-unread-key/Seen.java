package check;

import static check.Kit.expect;
import static check.Kit.root;
import static check.Kit.start;

import io.oneheap.BatchRefusedException;
import io.oneheap.Heap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** Two threads put a key that neither has read. */
public class Seen {
  final Map<String, Integer> times;

  Seen(boolean isSorted) {
    times = isSorted ? new ConcurrentSkipListMap<>() : new ConcurrentHashMap<>();
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Seen seen = root(args[0], () -> new Seen(args[0].equals("sorted")));
          CompletableFuture<Void> hasRead = new CompletableFuture<>();
          CompletableFuture<Void> isChanged = new CompletableFuture<>();
          start(
              () -> {
                hasRead.join();
                seen.times.put("sam", 1);
                return isChanged.complete(null);
              });
          try {
            Heap.connect()
                .atomically(
                    List.of(seen),
                    () -> {
                      int time = seen.times.getOrDefault("pat", 2);
                      hasRead.complete(null);
                      isChanged.join();
                      seen.times.put("sam", time);
                    });
          } catch (BatchRefusedException e) {
            Kit.say("threw " + e);
          }
          expect("the body's put is saved", seen.times.get("sam") == 2);
        });
  }
}
