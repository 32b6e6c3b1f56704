package io.oneheap.systemtests.collections;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.Heap;
import io.oneheap.UnlockedWriteException;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.collections.TwoNodesIT.Label;
import io.oneheap.systemtests.harness.TestCluster;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Collections inside {@code heap.atomically} and {@code heap.snapshot}. */
class AtomicCollectionsIT {
  private static final int CALLS = 60;

  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();
  private static TestNode first;
  private static TestNode second;

  @BeforeAll
  static void startNodes() {
    first = CLUSTER.node();
    second = CLUSTER.node();
  }

  /** Every other body throws, and the model skips those. */
  @ParameterizedTest
  @EnumSource
  void bodiesSeeTheirOwnWritesAndUndoneOnesLeaveNoTrace(Species species) {
    for (int turn = 0; turn < 6; turn++) {
      int seed = turn;
      Object model = species.create();
      for (int kept = 0; kept < turn; kept += 2) {
        new RandomCalls(species, kept).make(model, CALLS);
      }
      List<String> expected = new RandomCalls(species, seed).make(model, CALLS);
      (turn < 4 ? first : second)
          .run(
              heap -> {
                Object shared = heap.root(species.name(), species::create);
                Runnable body =
                    () ->
                        assertThat(new RandomCalls(species, seed).make(shared, CALLS))
                            .isEqualTo(expected);
                if (seed % 2 == 0) {
                  heap.atomically(List.of(shared), body);
                } else {
                  undo(heap, shared, body);
                }
              });
    }
  }

  @Test
  void bodySeesItsNewEntriesAmongManyPagesOfSavedOnes() {
    first.run(
        heap -> {
          Map<Integer, Integer> map = heap.root("pages", ConcurrentHashMap::new);
          map.putAll(numbered(0, 200));
          undo(
              heap,
              map,
              () -> {
                map.putAll(numbered(200, 400));
                IntStream.range(0, 50).forEach(map::remove);
                assertThat(map.size()).isEqualTo(350);
                assertThat(map.keySet().stream().sorted())
                    .isEqualTo(IntStream.range(50, 400).boxed().toList());
                map.clear();
                assertThat(map.size()).isZero();
                assertThat(map.get(300)).isNull();
              });
          assertThat(map).isEqualTo(numbered(0, 200));
        });
  }

  @Test
  void mapThatAnUndoneBodySharedKeepsTheEntriesItCameWith() {
    first.run(
        heap -> {
          Shelf shelf = Shelf.of(heap, "undone");
          Map<Integer, Integer> map = new ConcurrentHashMap<>(numbered(0, 100));
          undo(heap, shelf, () -> shelf.share(map).put(0, -1));
          assertThat(shelf.<Object>item()).isNull();
          shelf.share(map);
        });
    second.run(
        heap -> assertThat(Shelf.of(heap, "undone").<Object>item()).isEqualTo(numbered(0, 100)));
  }

  @Test
  void undoneInsertionDoesNotHideTheNextOneInItsPlace() {
    first.run(
        heap -> {
          Map<Label, Integer> map = heap.root("labels", AtomicCollectionsIT::labels);
          undo(heap, map, () -> assertThat(renameLast(map, "undone")).isEqualTo(-1));
        });
    second.run(heap -> renameLast(heap.root("labels", HashMap::new), "saved, and longer"));
    first.run(
        heap -> {
          Map<Label, Integer> map = heap.root("labels", HashMap::new);
          synchronized (map) {
            assertThat(map.get(new Label("saved, and longer"))).isEqualTo(-1);
          }
        });
  }

  @Test
  void snapshotFindsAKeyByWhatItWasThen() {
    first.run(
        heap -> {
          Map<Label, Integer> map = heap.root("past labels", AtomicCollectionsIT::labels);
          Integer found =
              heap.snapshot(
                  () -> {
                    CompletableFuture.runAsync(() -> renameLast(map, "renamed, and longer")).join();
                    assertThat(map.get(new Label("renamed, and longer"))).isNull();
                    return map.get(new Label("x".repeat(20)));
                  });
          assertThat(found).isEqualTo(-1);
          assertThat(map.get(new Label("renamed, and longer"))).isEqualTo(-1);
        });
  }

  @ParameterizedTest
  @EnumSource
  void snapshotShowsNoLaterChangeAndMakesNone(Species species) {
    first.run(
        heap -> {
          Object shared = heap.root("past " + species, species::create);
          change(species, shared, 0);
          Object then = species.create();
          change(species, then, 0);
          List<String> expected = new RandomCalls(species, 0).make(then, 0);
          heap.snapshot(
              () -> {
                CompletableFuture.runAsync(() -> change(species, shared, 1)).join();
                assertThat(new RandomCalls(species, 0).make(shared, 0)).isEqualTo(expected);
                assertThat(shared.toString()).hasSameSizeAs(then.toString());
                if (then instanceof Map<?, ?> map && species != Species.ACCESS_ORDERED_MAP) {
                  assertThat(map.equals(shared)).as("each lookup, and the size").isTrue();
                }
                return assertThatThrownBy(() -> change(species, shared, 2))
                    .isInstanceOf(UnlockedWriteException.class);
              });
          change(species, then, 1);
          assertThat(new RandomCalls(species, 0).make(shared, 0))
              .isEqualTo(new RandomCalls(species, 0).make(then, 0));
        });
  }

  private static void change(Species species, Object collection, long seed) {
    synchronized (collection) {
      new RandomCalls(species, seed).make(collection, CALLS);
    }
  }

  private static void undo(Heap heap, Object lock, Runnable body) {
    Runnable failing =
        () -> {
          body.run();
          throw new CancellationException();
        };
    assertThatThrownBy(() -> heap.atomically(List.of(lock), failing))
        .isInstanceOf(CancellationException.class);
  }

  /** Returns enough labels to need an index. The last has the longest name, and maps to -1. */
  private static Map<Label, Integer> labels() {
    Map<Label, Integer> map = new HashMap<>();
    IntStream.rangeClosed(1, 20).forEach(i -> map.put(new Label("x".repeat(i)), i < 20 ? i : -1));
    return map;
  }

  /** Puts the last key back in the same slot under a new name, and looks it up. */
  private static Integer renameLast(Map<Label, Integer> map, String name) {
    synchronized (map) {
      Label last = map.keySet().stream().reduce((one, next) -> next).orElseThrow();
      Integer value = map.remove(last);
      last.name = name;
      map.put(last, value);
      return map.get(new Label(name));
    }
  }

  private static Map<Integer, Integer> numbered(int from, int to) {
    Map<Integer, Integer> map = new HashMap<>();
    IntStream.range(from, to).forEach(key -> map.put(key, key));
    return map;
  }
}
