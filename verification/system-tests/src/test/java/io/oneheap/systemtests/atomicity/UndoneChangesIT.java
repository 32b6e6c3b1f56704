package io.oneheap.systemtests.atomicity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.Heap;
import io.oneheap.cluster.Await;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.ConcurrentModificationException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Iterators, sublists and entries that outlive an atomic body which throws. */
class UndoneChangesIT {
  private static final List<Integer> SEATS = List.of(1, 2, 3);

  @RegisterExtension static final TestCluster cluster = new TestCluster();
  private static TestNode node;

  @BeforeAll
  static void startNode() {
    node = cluster.node();
  }

  private static void declined(Heap heap, Object lock, Runnable change) {
    Runnable body =
        () -> {
          change.run();
          throw new IllegalStateException("declined");
        };
    assertThatThrownBy(() -> heap.atomically(List.of(lock), body)).hasMessage("declined");
  }

  private static List<Collection<Integer>> collections(Heap heap, String name) {
    return heap.root(
        name,
        () ->
            List.of(
                new ArrayList<>(SEATS),
                new LinkedList<>(SEATS),
                new ArrayDeque<>(SEATS),
                new HashSet<>(SEATS),
                new LinkedHashSet<>(SEATS),
                new TreeSet<>(SEATS),
                new PriorityQueue<>(SEATS)));
  }

  @Test
  void aLoopGoesOnAfterARemovalThatIsUndone() {
    node.run(
        heap -> {
          for (Collection<Integer> seats : collections(heap, "removal")) {
            List<Integer> tried = new ArrayList<>();
            for (Integer seat : seats) {
              declined(heap, seats, () -> seats.remove(seat));
              declined(heap, seats, () -> heap.atomically(List.of(seats), seats::clear));
              tried.add(seat);
            }
            assertThat(tried).containsExactlyInAnyOrderElementsOf(SEATS);
          }
        });
  }

  @Test
  void soDoesOneWhoseIteratorMadeThatRemoval() {
    node.run(
        heap -> {
          List<Integer> seats = heap.root("own", () -> new ArrayList<>(SEATS));
          heap.atomically(List.of(seats), () -> seats.add(4));
          Iterator<Integer> walk = seats.iterator();
          walk.next();
          declined(heap, seats, walk::remove);
          assertThat(walk).toIterable().containsExactly(2, 3, 4);
        });
  }

  @Test
  void aRemovalThatStaysStillEndsTheLoop() {
    node.run(
        heap -> {
          for (Collection<Integer> seats : collections(heap, "stays")) {
            Iterator<Integer> walk = seats.iterator();
            heap.atomically(
                List.of(seats),
                () -> {
                  seats.remove(1);
                  declined(heap, seats, seats::clear);
                });
            assertThatThrownBy(walk::next).isInstanceOf(ConcurrentModificationException.class);
          }
        });
  }

  @Test
  void anotherThreadsLoopIgnoresTheUndoing() {
    node.run(
        heap -> {
          List<Integer> seats = heap.root("other", () -> new ArrayList<>(List.of(1, 2)));
          heap.atomically(List.of(seats), () -> seats.add(3));
          // Unlike a future, this shows its reader no drafts.
          List<String> steps = Collections.synchronizedList(new ArrayList<>());
          var begun = new CompletableFuture<Boolean>();
          Runnable change =
              () -> {
                seats.clear();
                steps.add("cleared");
                begun.join();
              };
          var body = CompletableFuture.runAsync(() -> declined(heap, seats, change));
          assertThat(Await.within(Duration.ofSeconds(60), () -> !steps.isEmpty())).isTrue();
          Iterator<Integer> walk = seats.iterator();
          begun.complete(true);
          body.join();
          assertThat(walk).toIterable().containsExactlyElementsOf(SEATS);
        });
  }

  @Test
  void aSublistStaysUsable() {
    node.run(
        heap -> {
          List<Integer> seats = heap.root("range", () -> new ArrayList<>(SEATS));
          List<Integer> front = seats.subList(0, 2);
          declined(heap, seats, () -> seats.add(4));
          declined(heap, seats, () -> front.set(0, 9));
          heap.atomically(List.of(seats), front::clear);
          assertThat(seats).containsExactly(3);
        });
  }

  @Test
  void anEntryForgetsWhatIsUndone() {
    node.run(
        heap -> {
          Map<String, Integer> start = Map.of("sold", 1);
          List<Map<String, Integer>> maps =
              heap.root(
                  "entries",
                  () ->
                      List.of(
                          new HashMap<>(start),
                          new TreeMap<>(start),
                          new ConcurrentHashMap<>(start)));
          for (Map<String, Integer> map : maps) {
            Iterator<Map.Entry<String, Integer>> walk = map.entrySet().iterator();
            Map.Entry<String, Integer> entry = walk.next();
            declined(heap, map, map::clear);
            declined(heap, map, walk::remove);
            synchronized (map) {
              declined(
                  heap,
                  map,
                  () -> assertThat(entry.setValue(101) + entry.getValue()).isEqualTo(102));
              entry.setValue(entry.getValue() + 1);
            }
            assertThat(map).as(map.getClass().getName()).containsExactly(Map.entry("sold", 2));
          }
        });
  }
}
