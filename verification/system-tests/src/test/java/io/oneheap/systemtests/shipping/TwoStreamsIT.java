package io.oneheap.systemtests.shipping;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.cluster.Await;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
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
  record Report(Till till, Thread seller, boolean asksAnother) {
    @Override
    public String toString() {
      seller.start();
      assertThat(Await.within(LIMIT, this::isSellerAtScreen)).isTrue();
      return asksAnother
          ? CompletableFuture.supplyAsync(till.stock::sold).join()
          : till.stock.sold();
    }

    private boolean isSellerAtScreen() {
      return Arrays.toString(seller.getStackTrace()).contains("PrintStream.println")
          && seller.getState() != Thread.State.RUNNABLE;
    }
  }

  @Test
  void aThreadThatHoldsTheOtherStreamGetsTheInnerLock() {
    shipSales("till", false);
  }

  @Test
  void soDoesAThreadThatItWaitsFor() {
    shipSales("second till", true);
  }

  private static void shipSales(String name, boolean asksAnother) {
    TestNode holder = CLUSTER.node();
    TestNode caller = CLUSTER.node();
    boolean hasShipped =
        Await.within(
            LIMIT,
            () -> {
              for (int use = 0; use < 3; use++) {
                holder.run(heap -> heap.root(name, Till::new).fetchLocks());
              }
              caller.run(heap -> sellDuringReport(heap.root(name, Till::new), asksAnother));
              return caller.call(heap -> heap.statistics().sectionsShipped()) >= 6;
            });
    assertThat(hasShipped).isTrue();
  }

  private static void sellDuringReport(Till till, boolean asksAnother) {
    FutureTask<?> sale = new FutureTask<>(till::sell, null);
    FutureTask<?> report =
        new FutureTask<>(
            () -> SCREEN.printf("%s", new Report(till, new Thread(sale), asksAnother)));
    new Thread(report).start();
    assertThat(report).succeedsWithin(LIMIT);
    assertThat(sale).succeedsWithin(LIMIT);
  }
}
