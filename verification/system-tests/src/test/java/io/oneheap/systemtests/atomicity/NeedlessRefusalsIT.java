package io.oneheap.systemtests.atomicity;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.oneheap.BatchRefusedException;
import io.oneheap.Heap;
import io.oneheap.cluster.Await;
import io.oneheap.junit.Pending;
import io.oneheap.systemtests.atomicity.LentLocksIT.Runner;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Writes that lose no update, and so should be saved. Each known refusal follows its control. */
class NeedlessRefusalsIT extends RivalSales {
  private static final AtomicInteger GAUGE = new AtomicInteger();

  @Test
  void aTaskMayWriteWhatItsSiblingHasReadAfresh() {
    assertThat(sellAfterSiblingReads(3)).isEqualTo(SAVED);
  }

  @Test
  void soItMayIfTheSiblingHasReadMuchElse() {
    assertThat(sellAfterSiblingReads(20)).isEqualTo(SAVED);
  }

  private static String sellAfterSiblingReads(int count) {
    Sale sale =
        (show, between) -> {
          List<Show> others =
              Heap.connect()
                  .root(
                      unique(),
                      () -> new ArrayList<>(Stream.generate(Show::new).limit(count).toList()));
          GAUGE.set(show.getSold());
          between.run();
          var look =
              CompletableFuture.supplyAsync(
                  () -> {
                    int sold = show.getSold();
                    others.forEach(Show::getSold);
                    return sold;
                  },
                  task -> new Thread(task).start());
          Runner.join(Runner.THREAD.start(() -> {}, () -> show.setSold(look.join() + 1)));
        };
    return stage(other, sale, show -> show.setSold(5));
  }

  @Test
  void aSizeForAGaugeRefusesNoAdditionIfNoUnsharedLockIsHeld() {
    assertThat(stageUnlocked(other, NeedlessRefusalsIT::gaugeAndAdd, show -> show.list.add(2)))
        .isEqualTo(SAVED);
  }

  @Test
  void underOne_itDoesIfTheThreadOutlastsItsKeptGrant() {
    assertThat(stage(other, NeedlessRefusalsIT::gaugeAndAdd, show -> show.list.add(2)))
        .contains(REFUSED);
  }

  private static void gaugeAndAdd(Show show, Runnable between) {
    GAUGE.set(show.list.size());
    between.run();
    show.list.add(1);
  }

  /** With no kept grant, about half would be refused. A first race or a long pause still may be. */
  @Test
  void nodesThatRaceFromAReadToAnAdditionTakeTurns() {
    List<Sale> sales =
        List.of(
            NeedlessRefusalsIT::gaugeAndAdd,
            (show, between) -> {
              GAUGE.set(show.atomic.get());
              between.run();
              show.atomic.incrementAndGet();
            },
            (show, between) -> {
              int sold = show.getSold();
              between.run();
              show.setSold(sold + 1);
            });
    for (Sale sale : sales) {
      String name = unique();
      var here = one.submit(heap -> refusalsOf(sale, heap.root(name, Show::new)));
      long there = other.call(heap -> refusalsOf(sale, heap.root(name, Show::new)));
      assertThat(here.get() + there).isLessThan(10);
    }
  }

  @Test
  void anExecutorThatSubtractsAnAddersSumKeepsOtherNodesCellsMeanwhile() {
    String name = unique();
    Pending<Void> adding =
        other.start(
            heap -> {
              for (Show show = heap.root(name, Show::new); show.getSold() == 0; ) {
                show.adder.increment();
              }
            });
    long refusals = one.call(heap -> refusedFlushes(heap.root(name, Show::new)));
    adding.get();
    assertThat(refusals).isLessThan(10);
  }

  private static long refusedFlushes(Show show) {
    assertThat(Await.within(Duration.ofMinutes(1), () -> show.adder.sum() > 10)).isTrue();
    Runnable flush =
        () -> {
          long sum = show.adder.sum();
          Await.sleep(Duration.ofMillis(20));
          show.adder.add(-sum);
        };
    ExecutorService executor = Executors.newSingleThreadExecutor();
    long refusals = 0;
    for (int i = 0; i < 50; i++) {
      refusals +=
          CompletableFuture.runAsync(flush, executor).handle((none, e) -> e == null ? 0 : 1).join();
    }
    executor.shutdown();
    show.setSold(1);
    return refusals;
  }

  @Test
  void aWorkersLoopOnAnExecutorAnswersOnlyForTheReadsOfItsPresentJob() {
    Rival rival = show -> show.setSold(1);
    assertThat(stageUnlocked(other, worksThroughTwoTakes(true), rival)).isEqualTo(SAVED);
    assertThat(stageUnlocked(other, worksThroughTwoTakes(false), rival)).contains(REFUSED);
  }

  private static Sale worksThroughTwoTakes(boolean secondIsAJob) {
    return (show, between) -> {
      BlockingQueue<Integer> jobs = new LinkedBlockingQueue<>(List.of(1, 2));
      BlockingQueue<Integer> connections = new LinkedBlockingQueue<>(List.of(1));
      LocalLockIT.runOn(
          Executors.newSingleThreadExecutor(),
          () -> {
            Uninterruptibles.takeUninterruptibly(jobs);
            GAUGE.set(show.getSold());
            between.run();
            show.setSold(
                5 + Uninterruptibles.takeUninterruptibly(secondIsAJob ? jobs : connections));
          });
    };
  }

  private static long refusalsOf(Sale sale, Show show) {
    long refusals = 0;
    for (int i = 0; i < 50; i++) {
      try {
        synchronized (SERVICE) {
          sale.accept(show, () -> Await.sleep(Duration.ofMillis(3)));
        }
      } catch (BatchRefusedException e) {
        refusals++;
      }
    }
    return refusals;
  }
}
