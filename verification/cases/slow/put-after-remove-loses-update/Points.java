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

/** Another thread changes a key after an atomic body has read it. */
public class Points {
  final Map<String, Integer> points;

  Points(boolean isSorted) {
    points =
        isSorted
            ? new ConcurrentSkipListMap<>(Map.of("pat", 0))
            : new ConcurrentHashMap<>(Map.of("pat", 0));
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Points train = root(args[0], () -> new Points(args[0].equals("sorted")));
          Map<String, Integer> points = train.points;
          boolean looksAgain = args[0].equals("hashed") || args[0].equals("sorted");
          CompletableFuture<Void> hasRead = new CompletableFuture<>();
          CompletableFuture<Void> isChanged = new CompletableFuture<>();
          start(
              () -> {
                hasRead.join();
                synchronized (points) {
                  points.put("pat", 10);
                }
                return isChanged.complete(null);
              });
          try {
            Heap.connect()
                .atomically(
                    List.of(train),
                    () -> {
                      int seen = points.get("pat");
                      hasRead.complete(null);
                      isChanged.join();
                      if (looksAgain) {
                        synchronized (points) {
                          points.put("pat", points.get("pat") + 1);
                        }
                      } else {
                        if (args[0].equals("removes")) {
                          points.remove("pat");
                        }
                        points.put("pat", seen + 1);
                      }
                    });
            expect("both changes are saved (" + points + ")", points.get("pat") == 11);
          } catch (BatchRefusedException e) {
            expect("only a body that would lose a change is refused", !looksAgain);
          }
        });
  }
}
