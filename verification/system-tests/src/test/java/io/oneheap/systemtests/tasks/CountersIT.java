package io.oneheap.systemtests.tasks;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.systemtests.harness.TestCluster;
import java.util.List;
import java.util.Vector;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Two unrelated threads add to one unshared meter, and one is in a slow block. */
class CountersIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  static final class Stock {
    int sold;
  }

  @Test
  void aThreadThatOnlyCountsByAMethodReferenceLearnsNothing() {
    cluster
        .node()
        .run(
            heap -> {
              Stock stock = heap.root("stock", Stock::new);
              AtomicLong bytes = new AtomicLong();
              List<String> steps = new Vector<>(); // The agent takes this for no signal.
              FutureTask<Integer> page =
                  new FutureTask<>(
                      () -> {
                        while (steps.isEmpty()) {
                          Thread.yield();
                        }
                        List.of(1L).forEach(bytes::addAndGet);
                        try {
                          return stock.sold;
                        } finally {
                          steps.add("read");
                        }
                      });
              new Thread(page).start();
              synchronized (stock) {
                stock.sold++;
                List.of(1L).forEach(bytes::addAndGet);
                steps.add("written");
                while (!steps.contains("read")) {
                  Thread.yield();
                }
              }
              assertThat(page.get()).isIn(0, 1);
            });
  }
}
