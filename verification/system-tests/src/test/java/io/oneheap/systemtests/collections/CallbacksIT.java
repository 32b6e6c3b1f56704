package io.oneheap.systemtests.collections;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.Heap;
import io.oneheap.UnshareableException;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.ConcurrentModificationException;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A collection, or one of its keys, changes in the middle of a walk, a callback or a view. */
class CallbacksIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();

  private static TestNode alice;
  private static TestNode bob;
  private static List<Integer> keptRange;

  @BeforeAll
  static void startNodes() {
    alice = CLUSTER.node();
    bob = CLUSTER.node();
  }

  private static <T> T shared(T collection) {
    return Heap.connect().root(UUID.randomUUID().toString(), () -> collection);
  }

  private static <T> T changed(T collection, Consumer<T> change) {
    synchronized (shared(collection)) {
      change.accept(collection);
    }
    return collection;
  }

  private static List<Integer> numbers(int from, int to) {
    return IntStream.range(from, to).boxed().toList();
  }

  @Test
  void aDequeRemovesTheEqualElementThatReplacedTheOneItFound() {
    alice.run(heap -> removeWhileReplaced());
  }

  private static void removeWhileReplaced() {
    ConcurrentLinkedDeque<String> deque = shared(new ConcurrentLinkedDeque<>(List.of("7")));
    Object wanted =
        new Object() {
          private boolean hasReplaced;

          @Override
          public boolean equals(Object element) {
            if (!hasReplaced) {
              hasReplaced = true;
              Unseen.run(() -> deque.add("7"));
              Unseen.run(deque::removeFirst);
            }
            return "7".equals(element);
          }

          @Override
          public int hashCode() {
            return "7".hashCode();
          }
        };

    assertThat(deque.remove(wanted)).isTrue();
    assertThat(deque).isEmpty();
  }

  static final class Player {
    final int id;
    volatile int score;

    Player(int id) {
      this.id = id;
      score = 10 * id;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Player player && player.id == id && player.score == score;
    }

    @Override
    public int hashCode() {
      return 31 * id + score;
    }
  }

  private static NavigableSet<Player> board() {
    NavigableSet<Player> board =
        new ConcurrentSkipListSet<>(Comparator.comparingInt((Player player) -> player.score));
    numbers(0, 10).forEach(id -> board.add(new Player(id)));
    return shared(board);
  }

  @ParameterizedTest
  @ValueSource(ints = {-1000, 55, 1000})
  void aSkipListsWalkMeetsEachOtherElementOnceWhenOneMoves(int score) {
    alice.run(
        heap -> {
          NavigableSet<Player> board = board();
          Player moved = List.copyOf(board).get(4);
          List<Integer> met = new ArrayList<>();
          for (Iterator<Player> walk = board.iterator(); walk.hasNext() && met.size() < 99; ) {
            Player player = walk.next();
            met.add(player.id);
            if (player.id == 3 && board.remove(moved)) {
              moved.score = score;
              board.add(moved);
            }
          }
          met.removeIf(id -> id == moved.id);
          assertThat(met).containsExactly(0, 1, 2, 3, 5, 6, 7, 8, 9);
        });
  }

  @Test
  void aSkipListsWalkEndsThoughItsKeysGrow_andShowsChangesAhead() {
    alice.run(
        heap -> {
          assertThat(board().stream().limit(99).peek(player -> player.score += 15)).hasSize(10);

          NavigableSet<Integer> set = shared(new ConcurrentSkipListSet<>(List.of(1, 2, 4, 6)));
          List<Integer> met = new ArrayList<>();
          for (int each : set) {
            met.add(each);
            if (each == 1) {
              set.remove(4);
              set.addAll(List.of(0, 5, 7, 8));
            }
          }
          assertThat(met).containsExactly(1, 2, 5, 6, 7, 8);
        });
  }

  @Test
  void aSkipListSetGoesByItsOwnOrder() {
    alice.run(
        heap -> {
          Set<String> names = shared(new ConcurrentSkipListSet<>(String.CASE_INSENSITIVE_ORDER));
          names.addAll(List.of("ann", "bob"));
          assertThat(names.equals(Set.of("ANN", "BOB"))).isFalse();
          assertThat(names.equals(Set.of("ann", "bob"))).isTrue();
          assertThat(names.removeAll(List.of("ANN", "EVE"))).isTrue();
          assertThat(names).containsExactly("bob");
        });
  }

  @Test
  void anEntryIsWrittenThoughALookUpWouldMissItsKey() {
    alice.run(
        heap -> {
          List<Map<Player, Integer>> maps =
              List.of(new HashMap<>(), new LinkedHashMap<>(), new TreeMap<>((a, b) -> 1));
          for (Map<Player, Integer> map : maps) {
            numbers(0, 12).forEach(id -> map.put(new Player(id), 0));
            synchronized (shared(map)) {
              List<Map.Entry<Player, Integer>> entries = new ArrayList<>(map.entrySet());
              Iterator<Player> walk = map.keySet().iterator();
              walk.next();
              walk.remove(); // Other entries move.
              for (Map.Entry<Player, Integer> entry : entries) {
                entry.getKey().score++;
                entry.setValue(1);
              }
              map.replaceAll((player, count) -> count + 1);
            }
            assertThat(map.values()).containsExactlyElementsOf(Collections.nCopies(11, 2));
          }
        });
  }

  @Test
  void aLinkedListsFilterSeesItsOwnRemovals() {
    alice.run(
        heap -> {
          assertThat(changed(new LinkedList<>(numbers(0, 6)), l -> l.removeIf(e -> l.size() > 4)))
              .containsExactly(2, 3, 4, 5);
          assertThat(
                  changed(
                      new LinkedList<>(List.of(1, 2, 1)),
                      list -> list.removeIf(each -> Collections.frequency(list, each) > 1)))
              .containsExactly(2, 1);
          assertThat(
                  changed(
                      new LinkedList<>(numbers(0, 4)),
                      list -> assertThatThrownBy(() -> list.removeIf(each -> 6 / (2 - each) > 0))))
              .containsExactly(2, 3);
          assertThat(changed(new ArrayList<>(numbers(0, 6)), l -> l.removeIf(e -> l.size() > 4)))
              .isEmpty();
          assertThat(
                  changed(
                      new ArrayList<>(numbers(0, 3)),
                      list -> list.removeIf(each -> each == 0 ? list.set(2, -1) < 0 : each < 0)))
              .containsExactly(0, 1);
        });
  }

  @Test
  void aReplacingFunctionSeesItsOwnResults_unlessOneCannotBeShared() {
    alice.run(
        heap -> {
          Map<Integer, Object> totals = new TreeMap<>(Map.of(1, 10, 2, 20, 3, 30));
          changed(
              totals,
              map -> map.replaceAll((day, sum) -> (int) sum + (int) map.getOrDefault(day - 1, 0)));
          assertThat(totals.values()).containsExactly(10, 30, 60);

          List<Object> sums = new ArrayList<>(List.of(1, 2, 3));
          changed(sums, list -> list.replaceAll(each -> (int) each + (int) list.get(0)));
          assertThat(sums).containsExactly(2, 4, 5);
          List<Integer> copied = new CopyOnWriteArrayList<>(List.of(1, 2, 3));
          changed(copied, list -> list.replaceAll(each -> each + list.get(0)));
          assertThat(copied).containsExactly(2, 3, 4);

          synchronized (totals) {
            assertThatThrownBy(() -> totals.replaceAll((day, sum) -> day < 3 ? 0 : new Thread()))
                .isInstanceOf(UnshareableException.class);
            assertThatThrownBy(() -> sums.replaceAll(each -> each.equals(5) ? new Thread() : 0))
                .isInstanceOf(UnshareableException.class);
          }
          assertThat(totals.values()).containsExactly(10, 30, 60);
          assertThat(sums).containsExactly(2, 4, 5);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSublistFailsOnceAnotherThreadHasShiftedIt(boolean onOtherNode) {
    String name = "recent " + onOtherNode;
    alice.run(
        heap -> {
          List<Integer> list =
              heap.root(name, () -> Collections.synchronizedList(new ArrayList<>(numbers(1, 5))));
          keptRange = list.subList(0, 2);
          CompletableFuture.runAsync(() -> list.set(0, 9)).join();
          assertThat(keptRange).containsExactly(9, 2);
        });
    (onOtherNode ? bob : alice)
        .run(
            heap -> {
              List<Integer> list = heap.root(name, () -> null);
              CompletableFuture.runAsync(() -> list.add(list.remove(0) - 4)).join();
            });
    alice.run(
        heap -> {
          assertThatThrownBy(keptRange::clear).isInstanceOf(ConcurrentModificationException.class);
          assertThat(heap.<List<Integer>>root(name, () -> null)).containsExactly(2, 3, 4, 5);
        });
  }

  @Test
  void aLinkedListThatChangesWhileItIsBeingSharedIsRefused() {
    alice.run(
        heap -> {
          List<String> mails = new LinkedList<>(List.of("first"));
          // The sharing reads the list, and then asks for the text of the value beside it.
          heap.registerValue(
              Pattern.class,
              pattern -> {
                CompletableFuture.runAsync(() -> mails.add("late")).join();
                return pattern.pattern();
              },
              Pattern::compile);
          Object[] inbox = {mails, new Object[] {Pattern.compile("a")}};
          assertThatThrownBy(() -> shared(inbox)).hasMessageContaining("while another was sharing");
        });
  }

  @Test
  void aConcurrentMapsReplaceAllEndsIfTheMapBecomesShared() {
    alice.run(
        heap -> {
          Map<String, Integer> rates = new ConcurrentHashMap<>(Map.of("a", 1, "b", 2));
          CompletableFuture<Boolean> begun = new CompletableFuture<>();
          CompletableFuture<Boolean> stored = new CompletableFuture<>();
          CompletableFuture<Void> update =
              CompletableFuture.runAsync(
                  () ->
                      rates.replaceAll(
                          (key, rate) -> {
                            begun.complete(true);
                            stored.join();
                            return rate + 1;
                          }));
          begun.join();
          shared(rates);
          stored.complete(true);
          assertThatThrownBy(() -> update.get(60, TimeUnit.SECONDS))
              .hasCauseInstanceOf(ConcurrentModificationException.class);
        });
  }
}
