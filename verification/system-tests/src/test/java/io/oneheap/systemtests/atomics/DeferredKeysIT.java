package io.oneheap.systemtests.atomics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.oneheap.Heap;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.atomics.Banks.Bank;
import io.oneheap.systemtests.atomics.Banks.Seat;
import io.oneheap.systemtests.harness.TestCluster;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A change to a key that waits for its block does what it would have done at its call. */
class DeferredKeysIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();

  private static TestNode one;
  private static TestNode other;

  record ByScore(Map<String, Integer> scores) implements Comparator<String> {
    @Override
    public int compare(String first, String second) {
      return Integer.compare(scores.get(first), scores.get(second));
    }
  }

  record Place(Seat seat) implements Comparable<Place> {
    @Override
    public int compareTo(Place that) {
      return Integer.compare(seat.number, that.seat.number);
    }
  }

  static final class Game {
    final Map<String, Integer> scores = new HashMap<>(Map.of("ann", 1, "bob", 2, "cy", 3));
    final Set<String> ranking = new ConcurrentSkipListSet<>(new ByScore(scores));
    final Set<Place> sortedPlaces = new ConcurrentSkipListSet<>();
    final Set<Place> places = ConcurrentHashMap.newKeySet();
    final Seat seat = new Seat();
  }

  @BeforeAll
  static void startNodes() {
    one = CLUSTER.node();
    other = CLUSTER.node();
  }

  @Test
  void aKeyMayBeRemovedAndAddedAroundAChangeToWhatItsComparatorReads() {
    one.run(
        heap -> {
          Game game = heap.root("ranking", Game::new);
          game.ranking.addAll(List.of("ann", "bob", "cy"));
          synchronized (game) {
            game.ranking.remove("ann");
            game.scores.put("ann", 9);
            game.ranking.add("ann");
          }
          assertThat(List.copyOf(game.ranking)).containsExactly("bob", "cy", "ann");
        });
  }

  @Test
  void soMayAKeyWhoseSharedPartChanges() {
    one.run(
        heap -> {
          Game game = heap.root("places", Game::new);
          for (Set<Place> places : List.of(game.places, game.sortedPlaces)) {
            for (int number = 1; number <= 3; number++) {
              Seat taken = new Seat();
              taken.number = number;
              places.add(new Place(taken));
            }
            synchronized (game) {
              game.seat.number = 0;
            }
            places.add(new Place(game.seat));
            synchronized (game) {
              places.remove(new Place(game.seat));
              game.seat.number = 9;
              places.add(new Place(game.seat));
            }
            assertThat(places.stream().map(place -> place.seat.number).sorted().toList())
                .containsExactly(1, 2, 3, 9);
          }
        });
  }

  @Test
  void aKeyMayChangeOnceAnEqualOneOfTheSameBlockHasTakenItsPlace() {
    one.run(
        heap -> {
          Bank bank = heap.root("probe", Bank::new);
          Seat stored = new Seat();
          Seat probe = new Seat();
          synchronized (bank) {
            bank.keys.add(stored);
            bank.keys.add(probe);
            probe.number = 1;
          }
          assertThat(bank.keys).singleElement().isSameAs(stored);
        });
  }

  @Test
  void aValueThatFindsItsKeyPresentStaysUnshared() {
    one.run(
        heap -> {
          Map<String, List<String>> map = heap.root("present", ConcurrentHashMap::new);
          Bank bank = heap.root("loser", Bank::new);
          map.put("first", List.of());
          List<String> alone = new ArrayList<>();
          List<String> afterAddition = new ArrayList<>();
          synchronized (bank) {
            map.putIfAbsent("first", alone);
            bank.uses = 1;
            map.putIfAbsent("first", afterAddition);
          }
          alone.add("needs no lock");
          afterAddition.add("needs no lock");
          assertThat(map.get("first")).isEmpty();
        });
  }

  @Test
  void callsThatChangeNothingTakeNoKeyFromAnotherNode_andSplitNoBlock() {
    one.run(heap -> heap.root("active", Bank::new).keys.addAll(List.of("ann", "bob")));
    one.run(heap -> changeNothing(heap, "own"));
    int rounds = 10;
    long grants = one.call(heap -> heap.statistics().grants());

    for (int i = 0; i < rounds; i++) {
      other.run(heap -> changeNothing(heap, "theirs"));
      one.run(
          heap -> {
            long batches = heap.statistics().batches();
            changeNothing(heap, "own");
            assertThat(heap.statistics().batches()).isEqualTo(batches + 1);
          });
    }

    long later = one.call(heap -> heap.statistics().grants());
    assertThat(later - grants).isLessThan(rounds / 2);
  }

  private static void changeNothing(Heap heap, String name) {
    Set<Object> active = heap.root("active", Bank::new).keys;
    Bank bank = heap.root(name, Bank::new);
    synchronized (bank) {
      bank.from -= 10;
      active.add("ann");
      active.remove("cy");
      bank.uses = 1;
      active.add("bob");
      active.remove("di");
      bank.to += 10;
    }
  }

  @Test
  void suchACallFollowsTheBlocksOtherChangesToItsKey() {
    one.run(
        heap -> {
          Bank bank = heap.root("ordered", Bank::new);
          bank.keys.addAll(List.of("ann", "bob"));
          synchronized (bank) {
            bank.uses = 1;
            bank.keys.add("ann");
            bank.keys.remove("ann");
            bank.keys.remove("bob");
            bank.keys.add("bob");
            bank.keys.remove("cy");
            bank.keys.add("cy");
          }
          assertThat(bank.keys).containsExactlyInAnyOrder("bob", "cy");
        });
  }

  @Test
  @ExpectedToFail(value = "waiting-put-throws-late", withExceptions = AssertionError.class)
  void aKeyOfTheWrongClassIsRefusedAtItsCall() {
    boolean hasGoneOn =
        one.call(
            heap -> {
              Game game = heap.root("wrong class", Game::new);
              Map<Object, String> byKey = heap.root("by key", ConcurrentSkipListMap::new);
              byKey.put("ann", "first");
              boolean[] isPast = {false};
              catchThrowable(
                  () -> {
                    synchronized (game) {
                      game.seat.number++;
                      byKey.put(7, "second");
                      isPast[0] = true;
                    }
                  });
              return isPast[0];
            });
    assertThat(hasGoneOn).isFalse();
  }
}
