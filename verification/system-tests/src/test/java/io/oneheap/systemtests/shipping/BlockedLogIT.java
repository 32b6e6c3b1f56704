package io.oneheap.systemtests.shipping;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Delegated;
import io.oneheap.Heap;
import io.oneheap.cluster.Await;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.logging.Logger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The log takes no line, as when the holder of its stream waits for a shared lock. */
class BlockedLogIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();

  private static final Logger ADVICE = Logger.getLogger(Delegated.class.getName());
  private static final Semaphore STREAM = new Semaphore(0);
  private static final Duration LIMIT = Duration.ofSeconds(60);

  static final class Till {
    int sold;

    /** The thread's name keeps it in place, so the lock moves. */
    synchronized String sell() {
      return ++sold + Thread.currentThread().getName();
    }
  }

  @Test
  void adviceAboutAHotLockHoldsUpNoSection() {
    List<TestNode> nodes = List.of(CLUSTER.node(), CLUSTER.node());
    nodes.forEach(node -> node.run(heap -> ADVICE.setFilter(line -> awaitStream())));

    assertThat(Await.within(LIMIT, () -> sellUntilAdvised(nodes))).isTrue();
  }

  private static boolean awaitStream() {
    STREAM.acquireUninterruptibly();
    return true;
  }

  private static boolean sellUntilAdvised(List<TestNode> nodes) {
    var rounds = nodes.stream().map(node -> node.<Boolean>submit(BlockedLogIT::sellSome)).toList();
    return rounds.stream().map(round -> round.get()).toList().contains(true);
  }

  private static boolean sellSome(Heap heap) {
    Till till = heap.root("till", Till::new);
    for (int i = 0; i < 100; i++) {
      FutureTask<String> sale = new FutureTask<>(till::sell);
      new Thread(sale).start();
      assertThat(sale).succeedsWithin(LIMIT);
    }
    return STREAM.hasQueuedThreads();
  }
}
