package io.oneheap.systemtests.atomicity;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Heap;
import io.oneheap.systemtests.atomicity.LentLocksIT.Runner;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
  @ExpectedToFail(
      value = "unshared-lock-refuses-right-lock: any earlier read counts, whatever it was for",
      withExceptions = AssertionError.class)
  void norIfOneIsHeld() {
    assertThat(stage(other, NeedlessRefusalsIT::gaugeAndAdd, show -> show.list.add(2)))
        .isEqualTo(SAVED);
  }

  private static void gaugeAndAdd(Show show, Runnable between) {
    GAUGE.set(show.list.size());
    between.run();
    show.list.add(1);
  }
}
