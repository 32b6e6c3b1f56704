package io.oneheap.systemtests.atomicity;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Supplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A service holds its own monitor while it waits for a task that reads or writes for it. */
class LentLocksIT extends RivalSales {
  private static final Rival SELLS = show -> show.setSold(show.getSold() + 1);

  @SuppressWarnings("ImmutableEnumChecker")
  enum Runner {
    POOL(Executors.newSingleThreadExecutor()),
    FORK_JOIN(new ForkJoinPool(1)),
    THREAD(task -> new Thread(task).start());

    private final Executor executor;

    Runner(Executor executor) {
      this.executor = executor;
    }

    <T> T call(Supplier<T> task) {
      try {
        return CompletableFuture.supplyAsync(task, executor).join();
      } catch (CompletionException e) {
        throw e.getCause() instanceof RuntimeException thrown ? thrown : e;
      }
    }

    void sell(Show show, int sold) {
      call(
          () -> {
            show.setSold(sold);
            return true;
          });
    }
  }

  @ParameterizedTest
  @EnumSource
  void aWriteIsRefusedWhicheverThreadMadeItOrItsRead(Runner runner) {
    Sale taskReads =
        (show, between) -> {
          int sold = runner.call(show::getSold);
          between.run();
          show.setSold(sold + 1);
        };
    Sale taskWrites =
        (show, between) -> {
          int sold = show.getSold();
          between.run();
          runner.sell(show, sold + 1);
        };
    Sale tasksDoBoth =
        (show, between) -> {
          int sold = runner.call(show::getSold);
          between.run();
          runner.sell(show, sold + 1);
        };
    for (Sale sale : new Sale[] {taskReads, taskWrites, tasksDoBoth}) {
      assertThat(stage(other, sale, SELLS)).contains(REFUSED);
      assertThat(stage(other, sale, show -> show.locked(() -> show.held++))).isEqualTo(SAVED);
    }
  }

  @ParameterizedTest
  @EnumSource
  void anAdditionIsRefusedIfATaskAskedForIt(Runner runner) {
    Sale sale =
        (show, between) -> {
          var keys = show.keys;
          assertThat(runner.call(() -> keys.contains("a"))).isFalse();
          between.run();
          keys.add("a");
        };
    assertThat(stage(other, sale, show -> show.keys.add("a"))).contains(REFUSED);
  }

  @ParameterizedTest
  @EnumSource
  void nothingCountsOnceTheLockIsLeft(Runner runner) {
    Sale sale =
        (show, between) -> {
          synchronized (SERVICE) {
            assertThat(runner.call(show::getSold)).isZero();
          }
          between.run();
          runner.sell(show, 5);
          synchronized (SERVICE) {
            runner.sell(show, 7);
          }
        };
    assertThat(stageUnlocked(other, sale, SELLS)).isEqualTo(SAVED);
  }
}
