package io.oneheap.systemtests.tasks;

import static io.oneheap.systemtests.tasks.ToldReader.awaitTrue;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import io.oneheap.systemtests.tasks.Orderings.Signal;
import io.oneheap.systemtests.tasks.Orderings.Way;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A block and another request borrow from one unshared pool. Each test's block waits for many
 * requests in turn, so the test times out if each of those uses up its second of waiting.
 */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PoolsIT {
  private static final int ROUNDS = 70;

  @RegisterExtension static final TestCluster cluster = new TestCluster();
  private static TestNode node;

  static final class Stock {
    int free;
    int sold;

    int total() {
      return free + sold;
    }
  }

  record Pool(Callable<?> borrow, Runnable giveBack) {}

  enum Kind {
    QUEUE,
    TRANSFER_QUEUE,
    SEMAPHORE;

    Pool poolOfOne() {
      Semaphore permit = new Semaphore(1);
      return switch (this) {
        case QUEUE -> in(new ArrayBlockingQueue<>(1));
        case TRANSFER_QUEUE -> in(new LinkedTransferQueue<>());
        case SEMAPHORE ->
            new Pool(
                () -> {
                  permit.acquire();
                  return true;
                },
                () -> permit.release());
      };
    }

    private static Pool in(BlockingQueue<Object> queue) {
      Object connection = new Object();
      queue.add(connection);
      return new Pool(() -> queue.take(), () -> queue.add(connection));
    }
  }

  @BeforeAll
  static void startNode() {
    node = cluster.node();
  }

  @ParameterizedTest
  @EnumSource
  void theNextBorrowersCallOnAnotherObjectDoesNotWaitForTheBlock(Kind kind) {
    node.run(
        heap -> {
          Stock stock = heap.root("written " + kind, Stock::new);
          Stock other = heap.root("other " + kind, Stock::new);
          for (int round = 0; round < ROUNDS; round++) {
            Pool pool = kind.poolOfOne();
            pool.borrow.call();
            FutureTask<Integer> request =
                new FutureTask<>(
                    () -> {
                      pool.borrow.call();
                      return other.total();
                    });
            new Thread(request).start();
            synchronized (stock) {
              stock.sold++;
              pool.giveBack.run();
              assertThat(request.get()).isZero();
            }
          }
        });
  }

  @ParameterizedTest
  @EnumSource
  void aReaderDoesNotKeepTheLastItemFromTheBlockThatItWaitsFor(Kind kind) {
    node.run(
        heap -> {
          Stock stock = heap.root("read " + kind, Stock::new);
          for (int round = 0; round < ROUNDS; round++) {
            Signal unseen = Orderings.Unseen.LIBRARYS_MONITOR.signal();
            assertThat(sellBesideAReader(stock, kind, unseen).get()).isEqualTo(round);
          }
        });
  }

  @Test
  @ExpectedToFail(
      value = "reader-starves-block: a counter may have told the reader, so it cannot give way",
      withExceptions = AssertionError.class)
  void norDoesOneThatHasPassedTheSameCounter() {
    node.run(
        heap -> {
          Stock stock = heap.root("counted", Stock::new);
          Future<Integer> total =
              sellBesideAReader(stock, Kind.QUEUE, Orderings.signal(Way.COUNTER));
          assertThat(total).succeedsWithin(Duration.ofSeconds(30));
        });
  }

  /** The reader has the pool's only item, which the block needs after its write. */
  private static Future<Integer> sellBesideAReader(Stock stock, Kind kind, Signal written)
      throws Exception {
    Pool pool = kind.poolOfOne();
    CountDownLatch hasBorrowed = new CountDownLatch(1);
    FutureTask<Integer> request =
        new FutureTask<>(
            () -> {
              pool.borrow.call();
              hasBorrowed.countDown();
              awaitTrue(written.isTold());
              try {
                return stock.total();
              } finally {
                pool.giveBack.run();
              }
            });
    new Thread(request).start();
    hasBorrowed.await();
    synchronized (stock) {
      stock.sold++;
      written.tell().run();
      pool.borrow.call();
    }
    return request;
  }
}
