package io.oneheap.systemtests.shipping;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Heap;
import io.oneheap.cluster.Await;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A shipped section prints to one stream under an inner lock, and to another outside it. */
class TwoStreamsIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();

  private static final PrintStream AUDIT = new PrintStream(OutputStream.nullOutputStream());
  private static final PrintStream SCREEN = new PrintStream(OutputStream.nullOutputStream());
  private static final Duration LIMIT = Duration.ofSeconds(40);

  static final class Stock {
    int sold;

    /** The thread's name keeps it in place. */
    synchronized String sold() {
      return sold + ", says " + Thread.currentThread().getName();
    }
  }

  static final class Till {
    final Stock stock = new Stock();

    synchronized void sell() {
      synchronized (stock) {
        AUDIT.println(++stock.sold);
      }
      SCREEN.println("Thank you");
    }

    synchronized String fetchLocks() {
      synchronized (stock) {
        return Thread.currentThread().getName();
      }
    }
  }

  /** Its text needs the stock's lock, once a sale waits for the screen. */
  record Report(Till till, Thread seller) {
    @Override
    public String toString() {
      seller.start();
      assertThat(Await.within(LIMIT, this::isSellerAtScreen)).isTrue();
      return "Sold " + till.stock.sold();
    }

    private boolean isSellerAtScreen() {
      return Arrays.toString(seller.getStackTrace()).contains("PrintStream.println")
          && seller.getState() != Thread.State.RUNNABLE;
    }
  }

  @Test
  void aThreadThatHoldsTheOtherStreamGetsTheInnerLock() {
    TestNode holder = CLUSTER.node();
    TestNode caller = CLUSTER.node();
    boolean hasShipped =
        Await.within(
            LIMIT,
            () -> {
              for (int use = 0; use < 3; use++) {
                holder.run(heap -> heap.root("till", Till::new).fetchLocks());
              }
              caller.run(TwoStreamsIT::sellDuringReport);
              return caller.call(heap -> heap.statistics().sectionsShipped()) >= 6;
            });
    assertThat(hasShipped).isTrue();
  }

  private static void sellDuringReport(Heap heap) {
    Till till = heap.root("till", Till::new);
    FutureTask<?> sale = new FutureTask<>(till::sell, null);
    FutureTask<?> report =
        new FutureTask<>(() -> SCREEN.printf("%s", new Report(till, new Thread(sale))));
    new Thread(report).start();
    assertThat(report).succeedsWithin(LIMIT);
    assertThat(sale).succeedsWithin(LIMIT);
  }
}
