package check;

import static check.Kit.expect;
import static check.Kit.outcome;
import static check.Kit.root;
import static check.Kit.say;
import static check.Kit.start;

import io.oneheap.HeapException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** The program that {@code run} starts. */
public class Desk {
  static class Visit<T> {
    T data;
  }

  /** Not shared. It guards every use of the collections. */
  static final Object DESK = new Object();

  /** The first thread writes, the second writes and leaves its lock, and the first then reads. */
  static <T> void story(
      String what,
      Supplier<T> make,
      Consumer<T> first,
      Consumer<T> second,
      Function<T, Object> read)
      throws Exception {
    T model = make.get();
    first.accept(model);
    Object before = read.apply(model);
    second.accept(model);
    Object right = read.apply(model);

    Visit<T> mine =
        root(
            what,
            () -> {
              Visit<T> visit = new Visit<>();
              visit.data = make.get();
              return visit;
            });
    Visit<T> other = root(what + ", other", Visit::new);
    T data = mine.data;
    CountDownLatch turn = new CountDownLatch(1);
    Future<?> secondThread =
        start(
            () -> {
              turn.await();
              synchronized (other) {
                synchronized (DESK) {
                  second.accept(data);
                }
              }
              return "saved";
            });
    Object got = right, secondEnd = null;
    String end = "returned";
    try {
      synchronized (mine) {
        synchronized (DESK) {
          first.accept(data);
        }
        turn.countDown();
        secondEnd = outcome(10, secondThread);
        try {
          synchronized (DESK) {
            got = read.apply(data); // A program would now send this to its user.
          }
        } catch (HeapException e) {
          throw e;
        } catch (RuntimeException e) {
          got = e.getClass().getName();
        }
      }
    } catch (HeapException e) {
      end = e.getClass().getSimpleName();
    }
    if (secondEnd instanceof HeapException) {
      right = before;
    }
    say(
        what
            + ": one JVM reads "
            + right
            + ", and this read "
            + got
            + ". Other thread: "
            + secondEnd
            + ". This one: "
            + end);
    // The state before the second thread's change did exist, and is fair in a section that is then
    // refused.
    expect(
        what,
        Objects.equals(got, right) || (!end.equals("returned") && Objects.equals(got, before)));
  }

  static Map<String, String> filled(Map<String, String> map) {
    for (String user : List.of("ann", "bob", "cat")) {
      map.put(user, user + "'s card");
    }
    return map;
  }

  static Object keys(Map<String, String> map) {
    List<String> keys = new ArrayList<>();
    for (String key : map.keySet()) {
      if (keys.add(key) && keys.size() == 100_000) {
        return "an iteration with no end, from " + keys.subList(0, 6);
      }
    }
    return keys;
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          story(
              "HashMap.get gives its own key's value",
              () -> filled(new HashMap<>()),
              map -> map.put("cat", "cat's new card"),
              map -> {
                map.remove("ann");
                map.put("dan", "dan's card");
              },
              map -> map.get("dan"));
          story(
              "TreeMap.get gives its own key's value",
              () -> filled(new TreeMap<>()),
              map -> map.put("cat", "cat's new card"),
              map -> map.put("abe", "abe's card"),
              map -> map.get("bob"));
          story(
              "HashMap keeps a key that nobody removed",
              () -> filled(new HashMap<>()),
              map -> map.remove("ann"),
              map -> map.remove("bob"),
              map -> new TreeSet<>(map.keySet()).toString());
          story(
              "LinkedHashMap can be walked after two removals",
              () -> filled(new LinkedHashMap<>()),
              map -> map.remove("ann"),
              map -> map.remove("bob"),
              Desk::keys);
          story(
              "LinkedHashMap can be walked after a put and a removal",
              () -> filled(new LinkedHashMap<>()),
              map -> map.put("dan", "dan's card"),
              map -> map.remove("ann"),
              Desk::keys);
          story(
              "LinkedHashMap can be walked after a removal and a put",
              () -> filled(new LinkedHashMap<>()),
              map -> map.remove("ann"),
              map -> map.put("dan", "dan's card"),
              Desk::keys);
          story(
              "a list keeps an element that nobody removed",
              () -> new ArrayList<>(List.of("ann", "bob", "cat")),
              list -> list.remove("bob"),
              list -> list.add(0, "abe"),
              Object::toString);
        });
  }
}
