package check;

import static check.Kit.expect;
import static check.Kit.outcome;
import static check.Kit.root;
import static check.Kit.start;

import io.oneheap.HeapException;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/** The program that {@code run} starts. */
public class Sessions {
  static class Session {
    long lastUse;

    synchronized Session touch() {
      lastUse++;
      return this;
    }

    synchronized boolean isClosed() {
      return lastUse < 0;
    }

    synchronized long lastUse() {
      return lastUse;
    }
  }

  final Session inMap = new Session(), inList = new Session(), inSet = new Session();
  final Map<String, Session> map = new ConcurrentHashMap<>(Map.of("id", inMap));
  final List<Session> list = new CopyOnWriteArrayList<>(List.of(inList));
  final NavigableMap<Session, String> sorted =
      new ConcurrentSkipListMap<>(Comparator.comparingLong(Session::lastUse));

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Sessions all = root("sessions", Sessions::new);
          all.sorted.put(all.inSet, "");
          Map<String, Future<?>> pairs = new LinkedHashMap<>();
          pairs.put(
              "ConcurrentHashMap.get beside computeIfPresent",
              race(
                  all.inMap,
                  () -> all.map.get("id"),
                  () -> all.map.computeIfPresent("id", (id, session) -> session.touch())));
          pairs.put(
              "CopyOnWriteArrayList.size beside removeIf",
              race(all.inList, all.list::size, () -> all.list.removeIf(Session::isClosed)));
          pairs.put(
              "ConcurrentSkipListMap.isEmpty beside put",
              race(
                  all.inSet, all.sorted::isEmpty, () -> all.sorted.put(new Session().touch(), "")));
          for (var pair : pairs.entrySet()) {
            Object result = outcome(15, pair.getValue());
            expect(
                pair.getKey() + " ends, or is told why not",
                result.equals(true) || result instanceof HeapException);
          }
        });
  }

  /** Reads under the session's monitor, once the change has had time to reach its callback. */
  static Future<?> race(Session session, Callable<?> read, Callable<?> change) {
    return start(
        () -> {
          Future<?> changing;
          synchronized (session) {
            changing = start(change);
            Thread.sleep(1500);
            read.call();
          }
          try {
            changing.get();
          } catch (ExecutionException e) {
            if (!(e.getCause() instanceof HeapException)) {
              throw e;
            }
          }
          return true;
        });
  }
}
