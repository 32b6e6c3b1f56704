package io.oneheap.systemtests.atomicity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.oneheap.BatchRefusedException;
import io.oneheap.Heap;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A service reads a field under its own monitor, and then writes other data. */
class PremisesIT extends RivalSales {
  private static final int RACES = 100;

  @ParameterizedTest
  @EnumSource(names = {"GETTER", "FIELD", "VOLATILE"})
  void theWriteIsRefusedIfAnotherNodesServiceHasChangedTheField(LocalLockIT.Counter sold) {
    Rival[] writes = {
      show -> show.queue.add(1),
      show -> show.list.add(1),
      show -> show.concurrent.put(unique(), 1),
      show -> show.atomic.incrementAndGet(),
      show -> show.locked(() -> show.seat.sold = 1),
      show -> show.locked(() -> show.rows[0] = 1)
    };
    for (Rival write : writes) {
      Sale sale =
          (show, between) -> {
            if (sold.read.applyAsInt(show) < 1) {
              between.run();
              write.accept(show);
            }
          };
      assertThat(stage(other, sale, inService(show -> sold.write.accept(show, 1))))
          .contains(REFUSED, "It may rest on", "RivalSales$Show.");
      assertThat(stage(other, sale, inService(show -> show.locked(() -> show.held++))))
          .as("beside a change to another field")
          .isEqualTo(SAVED);
    }
  }

  @Test
  void ofTwoNodesThatRaceForTheLastTicket_onlyOneSellsIt() {
    String name = unique();
    var here = one.submit(heap -> sellLastTickets(heap, name));
    int there = other.call(heap -> sellLastTickets(heap, name));
    assertThat(here.get() + there).isEqualTo(RACES);
  }

  private static int sellLastTickets(Heap heap, String name) throws InterruptedException {
    int sales = 0;
    for (int race = 0; race < RACES; race++) {
      Show show = heap.root(name + race, Show::new);
      CountDownLatch start = heap.root(name + race + " starts", () -> new CountDownLatch(2));
      start.countDown();
      start.await();
      try {
        synchronized (SERVICE) {
          if (show.sold < 1) {
            show.queue.add(1);
            show.locked(() -> show.sold++);
            sales++;
          }
        }
      } catch (BatchRefusedException e) {
        assertThat(e).hasMessageContaining(REFUSED);
      }
    }
    return sales;
  }

  @Test
  void aSettingThatNoUnsharedLockGuardsRefusesNothing() {
    Sale sale =
        (show, between) -> {
          if (!show.isClosed) {
            between.run();
            show.queue.add(1);
          }
        };
    assertThat(stage(other, sale, show -> show.isClosed = true)).isEqualTo(SAVED);
  }

  @Test
  void norDoesAListedGauge() {
    Sale sale =
        (show, between) -> {
          int gauge = show.gauge;
          between.run();
          show.queue.add(gauge);
        };
    assertThat(stage(other, sale, inService(show -> show.gauge = 5))).isEqualTo(SAVED);
  }

  @Test
  void norAFieldThatIsReadAgain() {
    Sale sale =
        (show, between) -> {
          if (show.sold < 9) {
            between.run();
            show.locked(() -> show.queue.add(++show.sold));
          }
        };
    assertThat(stage(other, sale, inService(show -> show.setSold(1)))).isEqualTo(SAVED);
  }

  @Test
  void norWhatAnEarlierSectionReadForItsOwnWrite() {
    Sale sale =
        (show, between) -> {
          show.locked(() -> show.held += show.sold < 9 ? 1 : 0);
          between.run();
          show.queue.add(1);
          show.locked(() -> show.sold++);
        };
    assertThat(stage(other, sale, inService(show -> show.setSold(1)))).isEqualTo(SAVED);
  }

  @Test
  void norATicketsNumber() {
    Sale sale =
        (show, between) -> {
          int number;
          synchronized (show) {
            show.sold++;
            number = show.sold;
          }
          between.run();
          show.queue.add(number);
        };
    assertThat(stage(other, sale, inService(show -> show.setSold(2)))).isEqualTo(SAVED);
  }

  @Test
  void norTheRestOfAnObjectThatItHasChanged() {
    assertThat(hitAndThenQueue(true)).isEqualTo(SAVED);
  }

  @Test
  @ExpectedToFail(
      value = "unused-read-breaks-transfer: nothing shows that a result is dropped",
      withExceptions = AssertionError.class)
  void norAReadWhoseResultIsDropped() {
    assertThat(hitAndThenQueue(false)).isEqualTo(SAVED);
  }

  private static Object hitAndThenQueue(boolean counts) {
    Sale sale =
        (show, between) -> {
          hit(show, counts);
          between.run();
          show.queue.add(1);
        };
    return stage(other, sale, inService(show -> show.setSold(2)));
  }

  private static double hit(Show show, boolean counts) {
    synchronized (show) {
      if (counts) {
        show.held++;
      }
      return show.sold / 100.0;
    }
  }

  @Test
  void norADoubleCheckAroundAnotherWrite() {
    Sale sale =
        (show, between) -> {
          if (show.sold < 9) {
            show.atomic.incrementAndGet();
            between.run();
            synchronized (show) {
              if (show.sold < 9) {
                show.sold++;
              }
            }
          }
        };
    assertThat(stage(other, sale, inService(show -> show.setSold(1)))).isEqualTo(SAVED);
  }

  @Test
  void norAChangeThatLeavesEachTestsOutcome() {
    Sale sale =
        (show, between) -> {
          synchronized (SERVICE) {
            if (show.sold < 9) {
              System.out.println("sold: " + show.sold + ", held: " + show.held);
              between.run();
              show.queue.add(1);
              show.locked(() -> show.sold++);
            }
          }
        };
    assertThat(
            stageUnlocked(
                other, sale, inService(show -> show.locked(() -> show.held = show.sold = 8))))
        .isEqualTo(SAVED);
    assertThat(stageUnlocked(other, sale, inService(show -> show.setSold(9)))).contains(REFUSED);
  }

  @Test
  void aBatchAsksItsStripeOnce() {
    one.run(
        heap -> {
          Show show = heap.root(unique(), Show::new);
          Show tariff = heap.root(unique(), Show::new);
          int writes = 2_000;
          synchronized (SERVICE) {
            tariff.setSold(1);
            long before = heap.statistics().bytesSent();
            synchronized (show) {
              for (int i = 0; i < writes; i++) {
                show.held += tariff.getSold();
              }
            }
            assertThat(heap.statistics().bytesSent() - before).isLessThan(2L * writes);
          }
        });
  }

  @Test
  void aReadByReflectionCountsToo() {
    Sale sale =
        (show, between) -> {
          if (assertDoesNotThrow(() -> Show.class.getDeclaredField("sold").getInt(show)) < 1) {
            between.run();
            show.queue.add(1);
          }
        };
    assertThat(stage(other, sale, inService(show -> show.setSold(1)))).contains(REFUSED);
  }

  @Test
  void anIncrementStraightAfterAnOutdatedTestIsRefused() {
    Sale sale =
        (show, between) -> {
          synchronized (SERVICE) {
            if (show.sold < 1) {
              between.run();
              show.locked(() -> show.sold++);
            }
          }
        };
    assertThat(stageUnlocked(other, sale, inService(show -> show.setSold(1)))).contains(REFUSED);
  }

  @Test
  @ExpectedToFail(
      value = "singleton-monitor-two-nodes: only a method that takes a lock reports its tests",
      withExceptions = AssertionError.class)
  void soItIsIfAHelperHasMadeTheTest() {
    Sale sale =
        (show, between) -> {
          if (show.sold < 1) {
            between.run();
            show.locked(() -> show.sold++);
          }
        };
    assertThat(stage(other, sale, inService(show -> show.setSold(1)))).contains(REFUSED);
  }

  @Test
  @ExpectedToFail(
      value = "singleton-monitor-two-nodes: only fields are premises",
      withExceptions = AssertionError.class)
  void soIsAWriteThatRestsOnAnotherCollection() {
    Sale sale =
        (show, between) -> {
          if (show.set.isEmpty()) {
            between.run();
            show.queue.add(1);
          }
        };
    assertThat(stage(other, sale, inService(show -> show.set.add("last")))).contains(REFUSED);
  }

  private static Rival inService(Rival rival) {
    return show -> {
      synchronized (SERVICE) {
        rival.accept(show);
      }
    };
  }
}
