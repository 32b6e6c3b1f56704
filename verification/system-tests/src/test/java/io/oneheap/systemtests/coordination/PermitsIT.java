package io.oneheap.systemtests.coordination;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatNullPointerException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.Heap;
import io.oneheap.LeaseExpiredException;
import io.oneheap.PartlySavedException;
import io.oneheap.UnshareableException;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Phaser;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Permits last exactly as long as their node's lease. */
class PermitsIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();
  private static TestNode first;
  private static TestNode second;

  // Each node has its own.
  private static final Phaser STEPS = new Phaser(2);
  private static final CountDownLatch HOLDS = new CountDownLatch(1);
  private static final CountDownLatch HAS_LOST = new CountDownLatch(1);

  @BeforeAll
  static void startNodes() {
    first = CLUSTER.node();
    second = CLUSTER.node();
  }

  @Test
  void noMoreAreHeldThanTheCountThroughAFailover() {
    first.run(heap -> heap.permits("busy", 4).acquire());
    List<Pending<Void>> users =
        IntStream.range(0, 8)
            .mapToObj(i -> (i % 2 == 0 ? first : second).start(PermitsIT::useOften))
            .toList();
    first.run(PermitsIT::useOften);
    CLUSTER.servers().active(0).kill();
    second.run(PermitsIT::useOften);
    users.forEach(Pending::get);
    second.run(heap -> assertThat(heap.permits("busy", 4).availablePermits()).isEqualTo(3));
    first.run(heap -> heap.permits("busy", 4).release());
    second.run(heap -> assertThat(heap.permits("busy", 4).drainPermits()).isEqualTo(4));
  }

  private static void useOften(Heap heap) {
    Semaphore permits = heap.permits("busy", 4);
    AtomicInteger inside = heap.root("inside", AtomicInteger::new);
    for (int i = 0; i < 20; i++) {
      int count = 1 + i % 2;
      permits.acquireUninterruptibly(count);
      assertThat(inside.addAndGet(count)).isLessThanOrEqualTo(3);
      assertThat(inside.addAndGet(-count)).isNotNegative();
      permits.release(count);
    }
  }

  @Test
  void aKilledNodesPermitsGoToAWaiter_andALiveNodeKeepsItsOwn() {
    TestNode doomed = CLUSTER.node();
    doomed.run(heap -> heap.permits("checkout", 100).acquire(40));
    first.run(heap -> heap.permits("checkout", 100).acquire(60));
    second.run(
        heap -> assertThat(heap.permits("checkout", 100).tryAcquire(50, MILLISECONDS)).isFalse());
    doomed.process().kill();
    second.run(
        heap -> {
          assertThat(heap.permits("checkout", 100).tryAcquire(40, 1, MINUTES)).isTrue();
          assertThat(heap.permits("checkout", 100).tryAcquire()).isFalse();
        });
    first.run(heap -> heap.permits("checkout", 100).release(60));
  }

  @Test
  void anExpiredNodeIsToldAtItsRelease_whichFreesNobodysPermit() {
    first.run(heap -> heap.permits("frozen", 3).acquire(2));
    first.process().freeze();
    second.run(heap -> heap.permits("frozen", 3).acquire(2));
    first.process().thaw();
    first.run(PermitsIT::releaseLostPermit);
    first.run(
        heap -> {
          Semaphore permits = heap.permits("frozen", 3);
          permits.acquire();
          permits.release(); // This thread's own is a new one.
          permits.acquire();
        });
    first.run(PermitsIT::releaseLostPermit);
    second.run(heap -> assertThat(heap.permits("frozen", 3).availablePermits()).isZero());
    first.run(heap -> heap.permits("frozen", 3).release());
    second.run(heap -> assertThat(heap.permits("frozen", 3).availablePermits()).isOne());
  }

  @Test
  void onlyTheThreadWhosePermitWasLostIsTold() {
    Pending<Void> story =
        first.start(
            heap -> {
              Semaphore permits = heap.permits("told", 2);
              ExecutorService worker = Executors.newSingleThreadExecutor();
              Runnable release = permits::release;
              permits.acquire();
              worker.submit(release).get();
              Runnable pay =
                  () -> {
                    permits.acquireUninterruptibly();
                    STEPS.arriveAndAwaitAdvance();
                    STEPS.arriveAndAwaitAdvance();
                    assertThatThrownBy(permits::release).isInstanceOf(PartlySavedException.class);
                  };
              FutureTask<Void> payer = new FutureTask<>(pay, null);
              new Thread(payer).start();
              STEPS.arriveAndAwaitAdvance();
              HOLDS.countDown();
              HAS_LOST.await();
              permits.acquire();
              permits.release();
              permits.acquire();
              worker.submit(release).get();
              STEPS.arriveAndAwaitAdvance();
              payer.get();
              worker.shutdown();
            });
    first.run(heap -> HOLDS.await());
    first.process().freeze();
    second.run(heap -> heap.permits("told", 2).acquire(2));
    second.run(heap -> heap.permits("told", 2).release(2));
    first.process().thaw();
    first.run(heap -> HAS_LOST.countDown());
    story.get();
  }

  private static void releaseLostPermit(Heap heap) {
    assertThatThrownBy(() -> heap.permits("frozen", 3).release())
        .isInstanceOf(PartlySavedException.class)
        .hasCauseInstanceOf(LeaseExpiredException.class)
        .hasMessageContaining("\"frozen\"");
  }

  @Test
  void aLostPermitNeverSaysThatSavedWorkMayBeRepeated() {
    first.run(heap -> heap.permits("sales", 2).acquire(2));
    first.run(heap -> heap.root("sold", AtomicInteger::new).incrementAndGet());
    first.process().freeze();
    second.run(heap -> heap.permits("sales", 2).acquire(2));
    second.run(heap -> heap.permits("sales", 2).release(2));
    first.process().thaw();
    first.run(
        heap -> {
          Semaphore permits = heap.permits("sales", 2);
          assertThatThrownBy(permits::release).isInstanceOf(PartlySavedException.class);
          int[] receipts = heap.root("receipts", () -> new int[1]);
          Runnable finish =
              () -> {
                receipts[0]++;
                permits.release();
              };
          assertThatThrownBy(() -> heap.atomically(List.of(receipts), finish))
              .isInstanceOf(PartlySavedException.class)
              .hasCauseInstanceOf(LeaseExpiredException.class);
          assertThat(receipts[0]).isZero();
          assertThat(heap.root("sold", AtomicInteger::new).get()).isOne();
        });
  }

  @Test
  void aNewCountHoldsForAllAndTakesNoPermitAway() {
    first.run(heap -> heap.permits("resized", 5).acquire(4));
    second.run(heap -> assertThat(heap.permits("resized", 2).drainPermits()).isZero());
    first.run(
        heap -> {
          Semaphore permits = heap.permits("resized", 5);
          assertThat(permits.availablePermits()).isEqualTo(-2);
          permits.release(4);
          assertThat(permits.availablePermits()).isEqualTo(2);
        });
    Pending<Void> waiter = first.start(heap -> heap.permits("resized", 5).acquire(7));
    second.run(heap -> heap.permits("resized", 7));
    waiter.get();
  }

  @Test
  void aBodyThatThrowsKeepsNoPermit() {
    first.run(heap -> failAfter(heap, heap.permits("undone", 1)::acquireUninterruptibly));
    int available = second.call(heap -> heap.permits("undone", 1).availablePermits());
    assertThat(available).isOne();
  }

  @Test
  void aLaterReleaseOfThatPermitFreesNoOther() {
    first.run(
        heap -> {
          Semaphore permits = heap.permits("released late", 3);
          permits.acquire();
          failAfter(heap, permits::acquireUninterruptibly);
          assertThat(permits.availablePermits()).isEqualTo(2);
          permits.acquire();
          permits.release();
          assertThat(permits.availablePermits()).isEqualTo(2);
          permits.release(); // That of a finally clause around the body.
          assertThat(permits.availablePermits()).isEqualTo(2);

          failAfter(heap, permits::acquireUninterruptibly);
          CompletableFuture.runAsync(permits::release).join(); // A worker that was handed it.
          assertThat(permits.availablePermits()).isEqualTo(2);
          permits.release();
          assertThat(permits.availablePermits()).isEqualTo(3);
          assertThatThrownBy(permits::release).isInstanceOf(IllegalStateException.class);
        });
  }

  @Test
  void aPermitThatTheBodysWorkerHasReleasedDoesNotGoBackTwice() {
    first.run(
        heap -> {
          Semaphore permits = heap.permits("handed", 2);
          permits.acquire();
          failAfter(
              heap,
              () -> {
                permits.acquireUninterruptibly();
                CompletableFuture.runAsync(permits::release, task -> new Thread(task).start())
                    .join();
              });
          assertThat(permits.availablePermits()).isOne();
          permits.release();
          assertThat(permits.availablePermits()).isEqualTo(2);
        });
  }

  @Test
  void aFailedBodyDoesNotSwallowTheReleaseOfAnothersPermit() {
    first.run(
        heap -> {
          Semaphore permits = heap.permits("swallowed", 3);
          ExecutorService payments = Executors.newSingleThreadExecutor();
          CountDownLatch hasPaid = new CountDownLatch(1);
          permits.acquire();
          Future<?> payment =
              payments.submit(
                  () -> {
                    hasPaid.await();
                    permits.release();
                    return null;
                  });
          failAfter(heap, permits::acquireUninterruptibly);
          hasPaid.countDown();
          payment.get();
          assertThat(permits.availablePermits()).isEqualTo(3);
          payments.shutdown();
        });
  }

  @Test
  void norThatOfALaterRequestOnItsThread() {
    first.run(
        heap -> {
          Semaphore permits = heap.permits("requests", 3);
          ExecutorService requests = Executors.newSingleThreadExecutor();
          requests.submit(() -> permits.acquireUninterruptibly()).get();
          requests.submit(() -> failAfter(heap, permits::acquireUninterruptibly)).get();
          requests.submit(() -> permits.release()).get();
          assertThat(permits.availablePermits()).isEqualTo(3);
          requests.shutdown();
        });
  }

  @Test
  void onlyWhatTheFailedBodyItselfStillHoldsGoesBack() {
    first.run(
        heap -> {
          Semaphore permits = heap.permits("nested", 4);
          List<int[]> lock = List.of(heap.root("failing", () -> new int[1]));
          Runnable acquire = permits::acquireUninterruptibly;
          heap.atomically(
              lock,
              () -> {
                acquire.run();
                failAfter(heap, acquire);
              });
          assertThat(permits.availablePermits()).isEqualTo(3);
          failAfter(heap, () -> heap.atomically(lock, acquire));
          assertThat(permits.availablePermits()).isEqualTo(3);
          failAfter(
              heap,
              () -> {
                acquire.run();
                permits.release();
              });
          assertThat(permits.availablePermits()).isEqualTo(3);
        });
  }

  @Test
  @ExpectedToFail(value = "failed-body-keeps-root-or-permit", withExceptions = AssertionError.class)
  void norDoesItKeepANewRoot() {
    first.run(heap -> failAfter(heap, () -> heap.root("undone", () -> new int[] {1})));
    int maker = second.call(heap -> heap.root("undone", () -> new int[] {2})[0]);
    assertThat(maker).isEqualTo(2);
  }

  @Test
  @ExpectedToFail(value = "failed-body-keeps-root-or-permit", withExceptions = AssertionError.class)
  void norDoesItReleaseAPermit() {
    int available =
        first.call(
            heap -> {
              Semaphore permits = heap.permits("released inside", 1);
              permits.acquire();
              failAfter(heap, permits::release);
              return permits.availablePermits();
            });
    assertThat(available).isZero();
  }

  private static void failAfter(Heap heap, Runnable call) {
    Runnable body =
        () -> {
          call.run();
          throw new ArithmeticException();
        };
    int[] lock = heap.root("failing", () -> new int[1]);
    assertThatThrownBy(() -> heap.atomically(List.of(lock), body))
        .isInstanceOf(ArithmeticException.class);
  }

  @Test
  void aReleaseSavesTheThreadsWrites() {
    first.run(
        heap -> {
          heap.permits("writes", 1).acquire();
          heap.permits("read", 0);
        });
    Pending<Void> writer =
        first.start(
            heap -> {
              int[] cell = heap.root("cell", () -> new int[1]);
              synchronized (cell) {
                cell[0] = 7;
                heap.permits("writes", 1).release();
                heap.permits("read", 0).acquire();
              }
            });
    second.run(
        heap -> {
          heap.permits("writes", 1).acquire();
          assertThat(heap.root("cell", () -> new int[1])[0]).isEqualTo(7);
          heap.permits("read", 1);
        });
    writer.get();
  }

  @Test
  void badCallsAreRefusedAndChangeNothing() {
    first.run(heap -> heap.permits("bad", 2).acquire());
    second.run(
        heap -> {
          Semaphore permits = heap.permits("bad", 2);
          assertThatNullPointerException().isThrownBy(() -> heap.permits(null, 1));
          assertThatIllegalArgumentException().isThrownBy(() -> heap.permits("", 1));
          assertThatIllegalArgumentException().isThrownBy(() -> heap.permits("bad", -1));
          assertThatIllegalArgumentException().isThrownBy(() -> permits.tryAcquire(-1));
          assertThatIllegalArgumentException().isThrownBy(() -> permits.release(-1));
          assertThatIllegalStateException()
              .isThrownBy(permits::release)
              .withMessageContaining("this node holds 0");
          assertThatThrownBy(() -> heap.root("stored", () -> permits))
              .isInstanceOf(UnshareableException.class)
              .hasMessageContaining("Heap.permits");
          assertThatThrownBy(() -> permits.getQueueLength())
              .isInstanceOf(UnshareableException.class);
          Thread.currentThread().interrupt();
          assertThatThrownBy(permits::acquire).isInstanceOf(InterruptedException.class);
          assertThat(permits.availablePermits()).isOne();
        });
  }
}
