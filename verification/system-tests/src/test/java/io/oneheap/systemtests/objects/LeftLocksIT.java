package io.oneheap.systemtests.objects;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.Heap;
import io.oneheap.HeapUnavailableException;
import io.oneheap.junit.TestNode;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import java.util.logging.Logger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lock that its thread will never release does not stay stuck. */
class LeftLocksIT extends TwoNodes {
  static final class Account {
    final ReentrantLock lock = new ReentrantLock();
    final Map<String, Integer> limits = new ConcurrentHashMap<>();
    final AtomicReference<Integer> rating = new AtomicReference<>();
    int balance = 100;

    void failIn(Heap heap, String call, String message) {
      Supplier<Integer> failing =
          () -> {
            throw new OutOfMemoryError(message);
          };
      switch (call) {
        case "atomically" -> heap.atomically(List.of(this), failing);
        case "compute" -> limits.compute("day", (key, old) -> failing.get());
        default -> rating.updateAndGet(old -> failing.get());
      }
    }
  }

  @Test
  @SuppressWarnings("LockNotBeforeTry")
  void aThreadThatEndsWithALockIsReportedAndTheEndOfTheLeaseFreesItForGood() {
    TestNode careless = CLUSTER.node();
    careless.run(
        heap -> {
          BlockingQueue<Object> named = new LinkedBlockingQueue<>();
          Logger log = Logger.getLogger("io.oneheap.node.api.LeftLocks");
          log.setFilter(warning -> named.add(warning.getParameters()[0]));
          Account account = account(heap, "ended");
          Runnable halfAPayment =
              () -> {
                account.lock.lock();
                account.balance -= 40;
              };
          new Thread(halfAPayment, "payer").start();
          assertThat(named.take()).isEqualTo("payer");
          log.setFilter(null);
          assertThat(account.lock.tryLock(300, MILLISECONDS)).isFalse();
        });
    careless.process().freeze();
    assertThat(alice.<Integer>call(LeftLocksIT::lockedBalance)).isEqualTo(100);
    careless.process().thaw();

    assertThat(careless.<Integer>call(LeftLocksIT::lockedBalance)).isEqualTo(100);
    assertThat(bob.<Integer>call(LeftLocksIT::lockedBalance)).isEqualTo(100);
  }

  private static int lockedBalance(Heap heap) {
    Account account = account(heap, "ended");
    account.lock.lock();
    try {
      return account.balance;
    } finally {
      account.lock.unlock();
    }
  }

  @Test
  void aBlockThatEndsWithoutItsReleaseMakesTheNodeLeave() {
    TestNode starved = CLUSTER.node();
    starved.run(
        heap -> {
          Account account = account(heap, "skipped");
          skipRelease(account);
          account.balance -= 40;
          runOutOfMemory();
        });
    alice.run(
        heap -> {
          Account account = account(heap, "skipped");
          synchronized (account) {
            assertThat(account.balance).isEqualTo(100);
          }
        });
    starved.run(
        heap ->
            assertThatThrownBy(() -> account(heap, "later"))
                .isInstanceOf(HeapUnavailableException.class)
                .hasMessageContaining("without releasing its shared lock"));
  }

  @Test
  void theThreadsNextBlockThrowsAndDoesNotReturnUnsaved() {
    CLUSTER
        .node()
        .run(
            heap -> {
              Account account = account(heap, "again");
              skipRelease(account);
              runOutOfMemory();
              assertThatThrownBy(() -> pay(account))
                  .hasMessageContaining("without releasing its shared lock");
            });
  }

  @Test
  void aBlockThatOutlastsAShortageGoesOn() {
    bob.run(
        heap -> {
          Account account = account(heap, "patient");
          synchronized (account) {
            runOutOfMemory();
            Thread.sleep(2_500);
            pay(account);
          }
          pay(account);
        });
    assertThat(alice.<Integer>call(heap -> account(heap, "patient").balance)).isEqualTo(20);
  }

  /** The real failure fills the heap, after which the node's own threads make it leave anyway. */
  @ParameterizedTest
  @ValueSource(strings = {"atomically", "compute", "updateAndGet"})
  void aFrameThatTheJvmDropsUnderOneOfTheRuntimesLocksMakesTheNodeLeave(String call) {
    CLUSTER
        .node()
        .run(
            heap -> {
              Account account = account(heap, call);
              assertThatThrownBy(() -> account.failIn(heap, call, "Java heap space"))
                  .isInstanceOf(OutOfMemoryError.class);
              pay(account);
              String dropped = "Java heap space: failed reallocation of scalar replaced objects";
              assertThatThrownBy(() -> account.failIn(heap, call, dropped))
                  .isInstanceOf(OutOfMemoryError.class);
              assertThatThrownBy(() -> pay(account))
                  .isInstanceOf(HeapUnavailableException.class)
                  .hasMessageContainingAll(dropped, "Restart");
            });
  }

  private static void pay(Account account) {
    synchronized (account) {
      account.balance -= 40;
    }
  }

  /** Leaves what HotSpot does when it drops a compiled frame: the shared lock, and no monitor. */
  private static void skipRelease(Account account) throws ReflectiveOperationException {
    Class.forName("io.oneheap.runtime.monitors.Monitors")
        .getMethod("monitorFor", Object.class)
        .invoke(null, account);
  }

  private static void runOutOfMemory() {
    assertThatThrownBy(() -> assertThat(new long[1 << 28]).isNotNull())
        .isInstanceOf(OutOfMemoryError.class);
  }

  private static Account account(Heap heap, String name) {
    return heap.root(name, Account::new);
  }
}
