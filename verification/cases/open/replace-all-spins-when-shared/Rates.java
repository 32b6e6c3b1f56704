package check;

import static check.Kit.HUNG;
import static check.Kit.expect;
import static check.Kit.outcome;
import static check.Kit.root;
import static check.Kit.say;
import static check.Kit.start;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;

/** The program that {@code run} starts. */
public class Rates {
  Map<String, Integer> map;

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Rates rates = root("rates", Rates::new);
          Map<String, Integer> map = new ConcurrentHashMap<>(Map.of("a", 1, "b", 2));
          CompletableFuture<Boolean> begun = new CompletableFuture<>();
          CompletableFuture<Boolean> shared = new CompletableFuture<>();
          AtomicLong calls = new AtomicLong();
          Future<?> update =
              start(
                  () -> {
                    map.replaceAll(
                        (key, rate) -> {
                          calls.incrementAndGet();
                          begun.complete(true);
                          shared.join();
                          return rate + 1;
                        });
                    return "returned";
                  });
          begun.join();
          say(
              "the store: "
                  + outcome(
                      10,
                      () -> {
                        synchronized (rates) {
                          rates.map = map;
                        }
                        return "returned";
                      }));
          shared.complete(true);
          Object result = outcome(15, update);
          say(
              "replaceAll: "
                  + result
                  + ", after "
                  + calls
                  + " calls of its function for 2 entries");
          expect("replaceAll returns or throws", result != HUNG);
        });
  }
}
