package io.oneheap.systemtests.tasks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.BatchRefusedException;
import io.oneheap.systemtests.harness.Stranger;
import io.oneheap.systemtests.harness.TestCluster;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What a pool's thread has written for one section is news to the next. */
class PoolThreadIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster();

  static final class Cart {
    final Object line = new Object();
  }

  static final class Show {
    final Cart first = new Cart();
    final Cart second = new Cart();
    int sold;
  }

  /** Reads under the cart's lock, which is the wrong one, and has the pool write. */
  private static boolean sell(Show show, Cart cart, ExecutorService pool, Callable<?> between)
      throws Exception {
    synchronized (cart) {
      int seen = show.sold;
      between.call();
      Runnable write =
          () -> {
            synchronized (cart.line) {
              show.sold = seen + 1;
            }
          };
      return pool.submit(write, true).get();
    }
  }

  @Test
  void aTaskThatWouldLoseItsThreadsEarlierUpdateIsRefused() {
    cluster
        .node()
        .run(
            heap -> {
              Show show = heap.root("show", Show::new);
              ExecutorService pool = Executors.newSingleThreadExecutor();
              Stranger.hire();
              Callable<?> rival =
                  () -> Stranger.start(() -> sell(show, show.second, pool, () -> null)).join();

              assertThatThrownBy(() -> sell(show, show.first, pool, rival))
                  .hasCauseInstanceOf(BatchRefusedException.class);
              assertThat(show.sold).isOne();

              sell(show, show.first, pool, () -> null);
              assertThat(show.sold).isEqualTo(2);
              pool.shutdown();
            });
  }
}
