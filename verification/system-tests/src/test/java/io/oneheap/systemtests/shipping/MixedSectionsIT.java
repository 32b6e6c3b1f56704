package io.oneheap.systemtests.shipping;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Heap;
import io.oneheap.cluster.Await;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A node ships no inner section on a lock that it must often fetch for other sections. */
class MixedSectionsIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster();

  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final int ROUNDS = 20;

  /** A node's own, so a section that writes it cannot be shipped. */
  private static final List<Long> JOURNAL = new ArrayList<>();

  private final TestNode holder = cluster.node();
  private final TestNode caller = cluster.node();

  /** Without it, the caller would be sent the lock for being its only one. */
  private final TestNode rival = cluster.node();

  static final class Train {
    long sales;
  }

  static final class Basket {
    long filledAt;
  }

  @Test
  void shippingStopsWhileHalfOfTheSectionsStayInPlace() {
    assertThat(Await.within(PATIENCE, () -> shippedInRounds(false) > 0)).isTrue();
    assertThat(Await.within(PATIENCE, () -> shippedInRounds(true) == 0)).isTrue();
    assertThat(Await.within(PATIENCE, () -> shippedInRounds(false) > 0)).isTrue();
  }

  /** The caller finds the lock on the holder each time. */
  private long shippedInRounds(boolean isMixed) {
    long before = shipped(caller);
    for (int round = 0; round < ROUNDS; round++) {
      holder.run(MixedSectionsIT::takeToKeep);
      rival.run(MixedSectionsIT::sell);
      caller.run(MixedSectionsIT::sell);
      if (isMixed) {
        holder.run(MixedSectionsIT::takeToKeep);
        caller.run(MixedSectionsIT::sellAndRecord);
      }
    }
    return shipped(caller) - before;
  }

  private static long shipped(TestNode node) {
    return node.call(heap -> heap.statistics().sectionsShipped());
  }

  /** Reading the clock keeps it from speculating. */
  private static void sell(Heap heap) {
    Train train = heap.root("train", Train::new);
    Basket basket = heap.root("basket " + ProcessHandle.current().pid(), Basket::new);
    synchronized (basket) {
      synchronized (train) {
        train.sales++;
        basket.filledAt = System.currentTimeMillis();
      }
    }
  }

  /** A node that used the lock only once would learn to return it with the release. */
  private static void takeToKeep(Heap heap) {
    for (int use = 0; use < 4; use++) {
      sellAndRecord(heap);
    }
  }

  private static void sellAndRecord(Heap heap) {
    Train train = heap.root("train", Train::new);
    synchronized (train) {
      JOURNAL.add(++train.sales);
    }
  }
}
