package io.oneheap.systemtests.collections;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Heap;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Another thread changes a skip list in the middle of one call on it. */
class SkipListCallsIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();
  private static final Executor OWN_THREAD = task -> new Thread(task).start();
  private static TestNode node;

  /** Equal by its id alone, as entities often are. */
  record Account(String id, int balance) {
    Account plus(int amount) {
      return new Account(id, balance + amount);
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Account account && id.equals(account.id);
    }

    @Override
    public int hashCode() {
      return id.hashCode();
    }
  }

  @BeforeAll
  static void startNode() {
    node = CLUSTER.node();
  }

  @ParameterizedTest
  @ValueSource(strings = {"compute", "computeIfPresent", "merge", "replaceAll", "removal"})
  void aFunctionRunsAgainIfAnEqualValueHasReplacedItsOwn(String call) {
    node.run(
        heap -> {
          Map<String, Account> accounts = heap.root(call, ConcurrentSkipListMap::new);
          accounts.put("a", new Account("a", 0));
          UnaryOperator<Account> deposit =
              old -> {
                if (old.balance > 0) {
                  return old.plus(1);
                }
                CompletableFuture.runAsync(() -> accounts.put("a", old.plus(10)), OWN_THREAD)
                    .join();
                return call.equals("removal") ? null : old.plus(1);
              };
          switch (call) {
            case "compute" -> accounts.compute("a", (id, old) -> deposit.apply(old));
            case "merge" ->
                accounts.merge("a", new Account("a", 1), (old, more) -> deposit.apply(old));
            case "replaceAll" -> accounts.replaceAll((id, old) -> deposit.apply(old));
            default -> accounts.computeIfPresent("a", (id, old) -> deposit.apply(old));
          }
          assertThat(accounts.values()).extracting(Account::balance).containsExactly(11);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"map", "keys", "values", "entries", "stream"})
  void aWalkShowsNoneOfABatchThatIsSavedMeanwhile(String walk) {
    node.run(
        heap -> {
          Map<Integer, Integer> map = fourEntries(heap, "meanwhile " + walk);
          List<Integer> seen = new ArrayList<>();
          walk(
              map,
              walk,
              each -> {
                if (seen.isEmpty()) {
                  Unseen.run(() -> map.putAll(Map.of(0, 0, 5, 5)));
                }
                seen.add(each);
              });
          assertThat(seen).containsExactly(1, 2, 3, 4);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"map", "keys", "values", "entries", "stream"})
  void itShowsItsOwnChanges(String walk) {
    node.run(
        heap -> {
          changeAhead(fourEntries(heap, "own " + walk), walk);
          Map<Integer, Integer> map = fourEntries(heap, "atomic " + walk);
          heap.atomically(List.of(map), () -> changeAhead(map, walk));
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"map", "stream"})
  void andThoseOfATaskThatItHasAwaited(String walk) {
    node.run(
        heap -> {
          Map<Integer, Integer> map = fourEntries(heap, "awaited " + walk);
          List<Integer> seen = new ArrayList<>();
          walk(
              map,
              walk,
              each -> {
                CompletableFuture.runAsync(() -> map.remove(4), OWN_THREAD).join();
                seen.add(each);
              });
          assertThat(seen).containsExactly(1, 2, 3);
        });
  }

  @Test
  void aSetAddsOrRemovesManyInOneBatch() {
    node.run(
        heap -> {
          Set<Integer> set = heap.root("set", ConcurrentSkipListSet::new);
          set.add(0);
          long before = heap.statistics().batches();
          set.addAll(List.of(1, 2, 3, 4));
          set.removeAll(List.of(0, 1, 2, 9));
          assertThat(heap.statistics().batches() - before).isEqualTo(2);
          assertThat(set).containsExactly(3, 4);
          assertThat(heap.<Boolean>snapshot(() -> set.addAll(List.of(3)))).isFalse();
        });
  }

  private static void changeAhead(Map<Integer, Integer> map, String walk) {
    List<Integer> seen = new ArrayList<>();
    walk(
        map,
        walk,
        each -> {
          map.remove(4);
          map.put(5, 5);
          seen.add(each);
        });
    assertThat(seen).containsExactly(1, 2, 3, 5);
  }

  private static Map<Integer, Integer> fourEntries(Heap heap, String name) {
    return heap.root(name, () -> new ConcurrentSkipListMap<>(Map.of(1, 1, 2, 2, 3, 3, 4, 4)));
  }

  private static void walk(Map<Integer, Integer> map, String walk, Consumer<Integer> action) {
    switch (walk) {
      case "map" -> map.forEach((key, value) -> action.accept(value));
      case "keys" -> map.keySet().forEach(action);
      case "values" -> map.values().forEach(action);
      case "entries" -> map.entrySet().forEach(entry -> action.accept(entry.getValue()));
      default -> map.entrySet().stream().map(Map.Entry::getValue).forEach(action);
    }
  }
}
