package check;

import static check.Kit.expect;
import static check.Kit.outcome;
import static check.Kit.root;
import static check.Kit.say;

import io.oneheap.BatchRefusedException;
import io.oneheap.Heap;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** A body reads a value, another thread changes it, and the body then overwrites it. */
public class Overwrites {
  public static void main(String[] args) {
    Kit.main(() -> run(args[0].equals("control")));
  }

  static void run(boolean isControl) throws Exception {
    if (isControl) {
      AtomicLong sold = root("number", AtomicLong::new);
      race("a set over a change is refused", sold::get, sold::incrementAndGet, () -> sold.set(0));
    } else {
      LongAdder sold = root("adder", LongAdder::new);
      race("a reset over an addition is refused", sold::sum, sold::increment, sold::reset);
    }
    Map<String, Integer> fares =
        isControl
            ? root("fares", ConcurrentHashMap::new)
            : Heap.connect().cache("cached fares", Duration.ofHours(1), 1000);
    fares.put("night", 1);
    race(
        "a put over a removal is refused",
        () -> new HashMap<>(fares),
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
