package io.oneheap.systemtests.atomicity;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Heap;
import io.oneheap.cluster.Await;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Under an unshared lock, an addition is judged by what the program did with a number. */
class UsedNumbersIT extends RivalSales {
  private static final Logger LOG = Logger.getLogger("sales");

  @SuppressWarnings("ImmutableEnumChecker")
  enum Filled {
    LIST(show -> show.list),
    COPYING(show -> show.copying),
    SET(show -> show.set),
    KEYS(show -> show.keys),
    QUEUE(show -> show.queue),
    TREE(show -> show.tree),
    PRIORITIES(show -> show.priorities);

    private final Function<Show, Collection<?>> field;

    Filled(Function<Show, Collection<?>> field) {
      this.field = field;
    }

    @SuppressWarnings("unchecked")
    Collection<Object> in(Show show) {
      return (Collection<Object>) field.apply(show);
    }

    void add(Show show, int count) {
      for (int i = 0; i < count; i++) {
        show.locked(() -> in(show).add(unique()));
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void aSizeThatIsOnlyComparedRefusesOnlyIfTheOutcomeHasChanged(Filled filled) {
    int limit = filled.in(new Show()).size() + 3;
    Sale direct =
        (show, between) -> {
          if (filled.in(show).size() < limit) {
            between.run();
            filled.add(show, 1);
          }
        };
    Sale byVariable =
        (show, between) -> {
          int size = filled.in(show).size();
          between.run();
          if (size < 0 || size == limit) {
            throw new IllegalStateException("full");
          }
          LOG.log(Level.FINE, "There were " + size);
          filled.add(show, 1);
        };
    for (Sale sale : List.of(direct, byVariable)) {
      assertThat(stage(other, sale, show -> filled.add(show, 2))).isEqualTo(SAVED);
      assertThat(stage(other, sale, show -> filled.add(show, 3))).contains(REFUSED);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aSizeThatIsOnlyLoggedRefusesNothing_andExcusesNoOtherUse(Filled filled) {
    Sale logs =
        (show, between) -> {
          LOG.log(Level.FINE, "{0} of {1}", new Object[] {filled.in(show).size() + 1, filled});
          between.run();
          filled.add(show, 1);
        };
    assertThat(stage(other, logs, show -> filled.add(show, 1))).isEqualTo(SAVED);
    Sale alsoNumbers =
        (show, between) -> {
          int number = filled.in(show).size();
          logs.accept(show, between);
          show.setSold(number);
        };
    assertThat(stage(other, alsoNumbers, show -> filled.add(show, 1))).contains(REFUSED);
  }

  @Test
  void aSweepOfAViewOrATextRefusesNoAddition() {
    Sale sale =
        (show, between) -> {
          show.map.values().removeIf(value -> value < 0);
          show.concurrent.values().removeIf(value -> value < 0);
          LOG.fine(show.concurrent + " " + show.keys + show.queue);
          between.run();
          show.concurrent.put(unique(), 1);
          show.keys.add(unique());
          show.queue.add(1);
          show.map.put(unique(), 1);
        };
    assertThat(stage(other, sale, show -> sale.accept(show, () -> {}))).isEqualTo(SAVED);
  }

  @Test
  void twoNodesThatStayUnderTheirLimitAreNeverRefused() {
    Stream.of(one, other)
        .map(node -> node.start(heap -> addUnderLimit(heap.root("roomy", Show::new))))
        .toList()
        .forEach(adding -> adding.get());
    assertThat(one.<Integer>call(heap -> heap.root("roomy", Show::new).set.size())).isEqualTo(100);
  }

  /** Adds "x" unless the map is full, and then "y", in one batch. */
  private static Sale addsTwoBelow(int limit) {
    return (show, between) ->
        Heap.connect()
            .atomically(
                List.of(show),
                () -> {
                  if (show.concurrent.size() < limit) {
                    show.concurrent.put("x", 1);
                    between.run();
                    show.concurrent.put("y", 1);
                  }
                });
  }

  private static Rival addsBelow(int limit, String key) {
    return show -> {
      synchronized (SERVICE) {
        if (show.concurrent.size() < limit) {
          show.concurrent.put(key, 2);
        }
      }
    };
  }

  @Test
  void anAtomicBodyKeepsNoOtherCounterFromAdding() {
    assertThat(stage(other, addsTwoBelow(100), addsBelow(100, "y"))).isEqualTo(SAVED);
  }

  @Test
  void anAtomicBodyAndAnotherNodeNeverBothTakeAMapsLastPlace() {
    assertThat(stage(other, addsTwoBelow(1), addsBelow(1, "z"))).contains(REFUSED);
  }

  @Test
  void anAtomicBodysAdditionIsNotTakenForAnotherNodes() {
    Sale sale =
        (show, between) -> {
          CompletableFuture<Boolean> hasPut = new CompletableFuture<>();
          Semaphore hasCounted = new Semaphore(0);
          Runnable put =
              () -> {
                show.concurrent.put("a", 1);
                hasPut.complete(true);
                hasCounted.acquireUninterruptibly();
              };
          var body =
              CompletableFuture.runAsync(() -> Heap.connect().atomically(List.of(show), put));
          Await.within(Duration.ofMinutes(1), hasPut::isDone);
          synchronized (SERVICE) {
            int size = show.concurrent.size();
            hasCounted.release();
            body.join();
            between.run();
            show.concurrent.put("b", size);
          }
        };
    assertThat(stageUnlocked(other, sale, show -> {})).isEqualTo(SAVED);
  }

  private static void addUnderLimit(Show show) {
    for (int i = 0; i < 50; i++) {
      for (Collection<String> each : List.of(show.set, show.keys)) {
        synchronized (SERVICE) {
          if (each.size() < 100) {
            each.add(unique());
          }
        }
      }
    }
  }

  @Test
  void anAdditionToAnAtomicIsRefusedIfTheTestThatLedToItNoLongerHolds() {
    Sale sells =
        (show, between) -> {
          if (show.atomic.get() < 2) {
            between.run();
            show.atomic.incrementAndGet();
          }
        };
    Sale takes =
        (show, between) -> {
          long left = show.left.get();
          between.run();
          if (left <= 0) {
            throw new IllegalStateException("sold out");
          }
          show.setSold((int) show.left.decrementAndGet());
        };
    long limit = List.of(1, 2).size();
    Sale countsBoth =
        (show, between) -> {
          if (limit > show.atomic.get()) {
            between.run();
            show.atomic.incrementAndGet();
          } else {
            show.left.incrementAndGet();
          }
        };
    Sale mirrored =
        (show, between) -> {
          if (show.rows.length <= show.atomic.get()) {
            return;
          }
          between.run();
          show.atomic.incrementAndGet();
        };
    for (Sale sale : List.of(sells, takes, countsBoth, mirrored)) {
      Rival once = show -> sale.accept(show, () -> {});
      assertThat(stage(other, sale, once)).isEqualTo(SAVED);
      assertThat(stage(other, sale, show -> once.andThen(once).accept(show))).contains(REFUSED);
    }
  }

  @Test
  void soItIsIfTheTestIsASumOrIsKeptInAVariable() {
    Sale sale =
        (show, between) -> {
          boolean hasRoom = show.atomic.get() + 1 <= 1;
          between.run();
          if (hasRoom) {
            show.atomic.incrementAndGet();
          }
        };
    assertThat(stage(other, sale, show -> show.atomic.set(1))).contains(REFUSED);
  }

  @Test
  void aComparisonExcusesNoOtherUseOfTheSameNumber() {
    Sale sale =
        (show, between) -> {
          int sold = show.atomic.get();
          if (sold < 100 && sold + 1 <= 1) {
            between.run();
            show.atomic.updateAndGet(old -> old + 1);
          }
        };
    assertThat(stage(other, sale, show -> show.atomic.set(1))).contains(REFUSED);
  }

  @Test
  void norDoesATestOfTheAdditionsResult() {
    Sale sale =
        (show, between) -> {
          if (show.atomic.get() < 1) {
            between.run();
            if (show.atomic.incrementAndGet() >= 1) {
              LOG.fine("Sold out");
            }
          }
        };
    assertThat(stage(other, sale, show -> show.atomic.set(1))).contains(REFUSED);
    assertThat(stage(other, sale, show -> show.atomic.set(-1))).isEqualTo(SAVED);
  }

  @Test
  void anAddersSumGuardsItsNextAdditionToo() {
    Sale sale =
        (show, between) -> {
          if (show.adder.sum() < 2) {
            between.run();
            show.adder.increment();
          }
        };
    assertThat(stage(other, sale, show -> show.adder.add(1))).isEqualTo(SAVED);
    assertThat(stage(other, sale, show -> show.adder.add(2))).contains(REFUSED);
  }

  @Test
  void anAdditionToAnAtomicIsNotRefusedOverANumberThatWasOnlyLoggedOrAlreadyUsed() {
    Sale logs =
        (show, between) -> {
          LOG.fine("Sold " + show.atomic.get());
          between.run();
          show.atomic.incrementAndGet();
        };
    Sale addsTwice =
        (show, between) -> {
          show.atomic.addAndGet(show.atomic.get() + 1);
          between.run();
          show.atomic.incrementAndGet();
        };
    for (Sale sale : List.of(logs, addsTwice)) {
      assertThat(stage(other, sale, show -> show.atomic.set(5))).isEqualTo(SAVED);
    }
  }
}
