package io.oneheap.systemtests.garbage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.BatchRefusedException;
import io.oneheap.CollectedException;
import io.oneheap.Heap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import org.assertj.core.api.SoftAssertions;

/** One shared thing of each kind, and the ways in which a program might use it much later. */
final class Keepsakes {
  private record Use(String name, Callable<?> call) {}

  private final Heap heap;
  private final List<Object> things;
  private final Map<Use, String> reads = new LinkedHashMap<>();
  private final List<Use> writes = new ArrayList<>();

  static final class Note {
    final String fixed = "fixed".trim();
    String text = "text";
    volatile int count = 1;
  }

  record Pair(String name, Note note) {}

  static List<Object> make() {
    List<String> one = List.of("a");
    Map<String, String> entry = Map.of("a", "b");
    Set<String> keys = ConcurrentHashMap.newKeySet();
    keys.add("a");
    LongAdder adder = new LongAdder();
    adder.add(3);
    return new ArrayList<>(
        List.of(
            new Note(),
            new Pair("name", new Note()),
            new long[] {1, 2},
            new String[] {"a"},
            new ArrayList<>(one),
            new ArrayDeque<>(one),
            new HashSet<>(one),
            new CopyOnWriteArrayList<>(one),
            Collections.synchronizedList(new ArrayList<>(one)),
            new LinkedBlockingQueue<>(one),
            new ConcurrentLinkedQueue<>(one),
            keys,
            new HashMap<>(entry),
            new TreeMap<>(entry),
            new ConcurrentHashMap<>(entry),
            adder,
            new AtomicLong(3),
            new AtomicReference<>("a"),
            new CountDownLatch(3),
            new Semaphore(3)));
  }

  /** Keeps each of the things, and notes what it reads as now. */
  Keepsakes(Heap heap, List<Object> shared) throws Exception {
    this.heap = heap;
    this.things = Arrays.asList(shared.toArray());
    for (Object thing : things) {
      learn(thing);
    }
  }

  /** Once they are collected, a read is right or throws, and no write or store seems to work. */
  void assertNoUseIsSilentlyWrong(Map<String, Object> shelf) {
    SoftAssertions softly = new SoftAssertions();
    reads.forEach((use, before) -> softly.check(() -> assertRightOrThrows(use, before)));
    for (Use write : writes) {
      softly.check(
          () ->
              assertThatThrownBy(() -> locked(shelf, write), write.name)
                  .as(write.name)
                  .isInstanceOfAny(CollectedException.class, BatchRefusedException.class)
                  .hasMessageContainingAll("collected", "start again from a root"));
    }
    for (Object thing : things) {
      softly.check(
          () ->
              assertThatThrownBy(() -> shelf.put("lost", new ArrayList<>(List.of(thing))))
                  .as("storing %s", thing.getClass())
                  .hasMessageContainingAll("collected", "start again from a root"));
    }
    softly.assertAll();
    assertThat(shelf).doesNotContainKey("lost");
  }

  private static void locked(Object lock, Use write) throws Exception {
    synchronized (lock) {
      write.call.call();
    }
  }

  private static void assertRightOrThrows(Use use, String before) throws Exception {
    try {
      assertThat(String.valueOf(use.call.call())).as(use.name).isEqualTo(before);
    } catch (CollectedException e) {
      assertThat(e).hasMessageContainingAll("collected", "start again from a root");
    }
  }

  @SuppressWarnings("unchecked")
  private void learn(Object thing) throws Exception {
    if (thing instanceof Note note) {
      read(thing, () -> note.fixed, () -> note.text, () -> note.count);
      write(thing, () -> note.text = "other", () -> note.count = 2);
    } else if (thing instanceof Pair pair) {
      read(thing, pair::name, () -> pair.note().text);
    } else if (thing instanceof long[] array) {
      read(thing, () -> array[1], () -> Arrays.toString(array), () -> array.clone()[1]);
      write(thing, () -> array[0] = 5);
    } else if (thing instanceof String[] array) {
      read(thing, () -> array[0], () -> Arrays.toString(array));
      write(thing, () -> array[0] = "z");
    } else if (thing instanceof Collection<?> any) {
      Collection<String> all = (Collection<String>) any;
      read(thing, all::size, all::isEmpty, all::toString, () -> all.contains("a"));
      write(thing, () -> all.add("z"), () -> all.remove("a"), () -> done(all::clear));
    } else if (thing instanceof Map<?, ?> any) {
      Map<String, String> map = (Map<String, String>) any;
      read(thing, map::size, map::isEmpty, map::toString, () -> map.get("a"), map::keySet);
      write(thing, () -> map.put("a", "z"), () -> map.remove("a"), () -> done(map::clear));
    } else if (thing instanceof LongAdder adder) {
      read(thing, adder::sum);
      write(thing, () -> done(adder::increment));
    } else if (thing instanceof AtomicLong number) {
      read(thing, number::get);
      write(thing, number::incrementAndGet, () -> done(() -> number.set(9)));
    } else if (thing instanceof AtomicReference<?> reference) {
      read(thing, reference::get);
      write(thing, () -> reference.getAndSet(null));
    } else if (thing instanceof CountDownLatch latch) {
      read(thing, latch::getCount);
      write(thing, () -> done(latch::countDown));
    } else {
      Semaphore permits = (Semaphore) thing;
      read(thing, permits::availablePermits);
      write(thing, permits::tryAcquire, () -> done(permits::release));
    }
  }

  private void read(Object thing, Callable<?>... calls) throws Exception {
    for (Callable<?> call : calls) {
      String name = "read " + reads.size() + ", of " + thing.getClass();
      String now = String.valueOf(call.call());
      reads.put(new Use(name, call), now);
      reads.put(new Use(name + " in a snapshot", () -> heap.snapshot(() -> text(call))), now);
    }
  }

  private static String text(Callable<?> call) {
    try {
      return String.valueOf(call.call());
    } catch (RuntimeException e) {
      throw e;
    } catch (Exception e) {
      throw new AssertionError(e);
    }
  }

  private void write(Object thing, Callable<?>... calls) {
    for (Callable<?> call : calls) {
      writes.add(new Use("write " + writes.size() + ", to " + thing.getClass(), call));
    }
  }

  private static boolean done(Runnable action) {
    action.run();
    return true;
  }
}
