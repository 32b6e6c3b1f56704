package io.oneheap.systemtests.atomics;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.atomics.Banks.Bank;
import io.oneheap.systemtests.atomics.Banks.Step;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.Serializable;
import java.util.UUID;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Another thread looks at an addition while its block is still running. */
class WatchedBlocksIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();

  private static TestNode one;
  private static TestNode other;
  private static boolean isSeen;
  private static double computed;

  @BeforeAll
  static void startNodes() {
    one = CLUSTER.node();
    other = CLUSTER.node();
  }

  @Test
  void aBlockThatOnlyComputesShowsItsHeartbeatAndItsCount() {
    assertShowsProgress(
        bank -> {
          bank.to++;
          bank.uses = 1;
        },
        bank -> bank.uses == 1);
    assertShowsProgress(bank -> bank.count.incrementAndGet(), bank -> bank.count.get() > 0);
  }

  private interface Watcher extends Serializable {
    boolean sees(Bank bank);
  }

  /** The flag is plain, since reading a volatile one would save. */
  private static void assertShowsProgress(Step write, Watcher watcher) {
    String name = UUID.randomUUID().toString();
    one.run(heap -> isSeen = false);
    Step work =
        bank -> {
          for (int round = 0; round < 10_000 && !isSeen; round++) {
            write.take(bank);
            for (int i = 0; i < 1_000_000; i++) {
              computed = Math.sqrt(computed + i);
            }
          }
          assertThat(isSeen).isTrue();
        };
    var block = one.start(heap -> transfer(heap.root(name, Bank::new), work));
    other.run(
        heap -> {
          Bank bank = heap.root(name, Bank::new);
          while (!watcher.sees(bank)) {
            Thread.sleep(10);
          }
        });
    one.run(heap -> isSeen = true);
    block.get();
  }

  private static void transfer(Bank bank, Step... steps) throws Exception {
    synchronized (bank) {
      bank.from -= 10;
      for (Step step : steps) {
        step.take(bank);
      }
      bank.to += 10;
    }
  }
}
