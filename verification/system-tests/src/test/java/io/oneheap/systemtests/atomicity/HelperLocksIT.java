package io.oneheap.systemtests.atomicity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.oneheap.Heap;
import io.oneheap.HeapException;
import io.oneheap.LeaseExpiredException;
import io.oneheap.UnshareableException;
import io.oneheap.cluster.Await;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import io.oneheap.unwoven.LockHelpers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A lock that a library, a wrapper or a helper leaves acts like one in the program's own block. */
class HelperLocksIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster();
  private static TestNode one;
  private static TestNode other;

  /** Each of these belongs to the node that uses it. */
  /** Counts the blocks that have yet to begin. A latch would count as setting off work. */
  private static final AtomicInteger OUTSIDE = new AtomicInteger(Way.values().length);

  private static final CompletableFuture<Boolean> RESUMED = new CompletableFuture<>();

  /** A way to run work under an explicit lock. */
  @SuppressWarnings("ImmutableEnumChecker")
  enum Way {
    LIBRARY_FINALLY((ledger, work) -> LockHelpers.inFinally(() -> ledger.lock, work)),
    LIBRARY_CATCH((ledger, work) -> LockHelpers.inCatch(ledger.lock, work)),
    INTERCEPTOR(
        (ledger, work) ->
            LockHelpers.intercepted(() -> ledger.keeper.open(), work, () -> ledger.keeper.close())),
    INTERCEPTOR_WITH_TWO_LOCKS(
        (ledger, work) ->
            LockHelpers.intercepted(
                () -> {
                  ledger.lock.lock();
                  ledger.stripes[0].lock();
                },
                work,
                () -> {
                  ledger.stripes[0].unlock();
                  ledger.lock.unlock();
                })),
    QUIET_UNLOCK(
        (ledger, work) -> {
          ledger.lock.lock();
          try {
            work.run();
          } finally {
            unlockQuietly(ledger);
          }
        });

    final BiConsumer<Ledger, Runnable> locked;

    Way(BiConsumer<Ledger, Runnable> locked) {
      this.locked = locked;
    }
  }

  private static void unlockQuietly(Ledger ledger) {
    try {
      ledger.lock.unlock();
    } catch (RuntimeException e) {
      System.err.println("The unlock threw " + e);
    }
  }

  @BeforeAll
  static void startNodes() {
    one = cluster.node();
    other = cluster.node();
  }

  @ParameterizedTest
  @EnumSource
  void aRefusalThatUnwindsAHelperSavesNothing(Way way) {
    one.run(
        heap -> {
          Ledger ledger = heap.root("refused " + way, Ledger::new);
          assertThatThrownBy(() -> way.locked.accept(ledger, ledger::refusedTransfer))
              .isInstanceOf(UnshareableException.class);
          way.locked.accept(ledger, () -> ledger.to++);
        });
    assertBalances("refused " + way, "100+1");
  }

  @Test
  void aRefusalInACallBackSavesNothing() {
    one.run(
        heap -> {
          Ledger ledger = heap.root("call-back", Ledger::new);
          LinkedBlockingQueue<Object> queue =
              heap.root("queue", () -> new LinkedBlockingQueue<>(List.of("first")));
          List<Runnable> calls =
              List.of(
                  () -> ledger.fees.compute("card", (key, old) -> transfer(ledger)),
                  () -> ledger.attempts.updateAndGet(old -> transfer(ledger)),
                  () -> queue.drainTo(new Sink(ledger)));
          for (Runnable call : calls) {
            assertThatThrownBy(call::run).isInstanceOf(UnshareableException.class);
            assertThat(ledger.balances()).isEqualTo("100+0");
          }
        });
    assertBalances("call-back", "100+0");
  }

  /** Runs the transfer as it takes an element. */
  @SuppressWarnings("serial")
  private static final class Sink extends ArrayList<Object> {
    private final Ledger ledger;

    Sink(Ledger ledger) {
      this.ledger = ledger;
    }

    @Override
    public boolean add(Object element) {
      return transfer(ledger) > 0;
    }
  }

  @Test
  void aRefusalThatAFutureCatchesSavesNothing() {
    one.run(
        heap -> {
          Ledger ledger = heap.root("future", Ledger::new);
          ledger.lock.lock();
          CompletableFuture<Void> done =
              CompletableFuture.completedFuture(ledger)
                  .thenAccept(Ledger::refusedTransfer)
                  .whenComplete((result, thrown) -> ledger.lock.unlock());
          assertThat(done).isCompletedExceptionally();
        });
    assertBalances("future", "100+0");
  }

  @Test
  void aSkippedUnlockWithNoFinallyAroundItLeaksNoLock() {
    one.run(
        heap -> {
          Ledger ledger = heap.root("no finally", Ledger::new);
          ReentrantLock lock = (ReentrantLock) ledger.keeper.open().lock;
          assertThatThrownBy(ledger::refusedTransferInMethod).isInstanceOf(HeapException.class);
          assertThatThrownBy(() -> ledger.keeper.close()).isInstanceOf(HeapException.class);
          int holds = lock.getHoldCount();
          Throwable cleanup = catchThrowable(lock::unlock);
          assertThat(holds).as("before an unlock that threw %s", cleanup).isZero();
        });
  }

  @Test
  void aLoopThatCatchesTheFailureLeaksNoLock() {
    one.run(
        heap -> {
          Ledger ledger = heap.root("loop", Ledger::new);
          List<Runnable> jobs = List.of(ledger::refusedTransferInMethod, () -> ledger.to++);
          List<Exception> logged = new ArrayList<>();
          for (Runnable job : jobs) {
            try {
              ledger.keeper.open();
              job.run();
              ledger.keeper.close();
            } catch (RuntimeException e) {
              logged.add(e);
            }
          }
          jobs.forEach(job -> runAndLog(ledger, job, logged));
          assertThat(logged).hasSize(2);
        });
    assertBalances("loop", "100+2");
  }

  private static void runAndLog(Ledger ledger, Runnable job, List<Exception> logged) {
    try {
      ledger.keeper.open();
      job.run();
      ledger.keeper.close();
    } catch (HeapException e) {
      logged.add(e);
    }
  }

  private static int transfer(Ledger ledger) {
    ledger.refusedTransfer();
    return 1;
  }

  @Test
  void aLostLeaseLeaksNoLockThoughTheUnlockIsSkippedInSilence() throws Exception {
    TestNode paused = cluster.node();
    Pending<Void> sections =
        paused.start(
            heap -> {
              List<FutureTask<Boolean>> threads = new ArrayList<>();
              for (Way way : Way.values()) {
                Ledger ledger = heap.root("paused " + way, Ledger::new);
                FutureTask<Boolean> thread =
                    new FutureTask<>(() -> failAndRepeat(way, ledger), true);
                threads.add(thread);
                new Thread(thread).start();
              }
              for (FutureTask<Boolean> thread : threads) {
                thread.get();
              }
            });
    paused.run(
        heap -> assertThat(Await.within(Duration.ofMinutes(2), () -> OUTSIDE.get() == 0)).isTrue());
    paused.process().freeze();
    other.run(
        heap -> {
          for (Way way : Way.values()) {
            way.locked.accept(heap.root("paused " + way, Ledger::new), () -> {});
          }
        });
    paused.process().thaw();
    paused.run(heap -> RESUMED.complete(true));
    sections.get();
    for (Way way : Way.values()) {
      assertBalances("paused " + way, "100+1");
    }
  }

  /** The work itself reads nothing after the pause, so the way to the unlock fails first. */
  private static void failAndRepeat(Way way, Ledger ledger) {
    Throwable told =
        catchThrowable(
            () ->
                way.locked.accept(
                    ledger,
                    () -> {
                      ledger.from -= 10;
                      OUTSIDE.decrementAndGet();
                      RESUMED.join();
                    }));
    assertThat(told == null || told instanceof LeaseExpiredException).isTrue();
    way.locked.accept(ledger, () -> ledger.to++);
  }

  private static void assertBalances(String root, String expected) {
    assertThat(other.<String>call(heap -> latestBalances(heap, root))).isEqualTo(expected);
  }

  /** Only the writers' own locks make a read fresh. */
  private static String latestBalances(Heap heap, String root) {
    Ledger ledger = heap.root(root, Ledger::new);
    return heap.atomically(List.of(ledger.lock, ledger.keeper.lock), () -> ledger.balances());
  }
}
