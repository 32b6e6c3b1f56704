package io.oneheap.systemtests.atomicity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.FrameworkHooks;
import io.oneheap.Heap;
import io.oneheap.UnlockedWriteException;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class AtomicityIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster();
  private static final int MOST_BODIES = 2000;

  private static TestNode one;
  private static TestNode other;

  @BeforeAll
  static void startNodes() {
    one = cluster.node();
    other = cluster.node();
  }

  @Test
  void snapshotsOnEitherNodeSeeWholeTransfersUnderAConstantWriterAndThroughAFailover() {
    Pending<Void> writer =
        one.start(
            heap -> {
              Bank bank = heap.root("busy", Bank::new);
              while (!bank.closed) {
                bank.move(heap);
              }
            });
    for (int round = 0; round < 2; round++) {
      Pending<Void> beside = one.start(heap -> auditWhileItMoves(heap, 200));
      Pending<Void> afar = other.start(heap -> auditWhileItMoves(heap, 200));
      if (round == 1) {
        cluster.servers().active().kill();
      }
      beside.get();
      afar.get();
    }
    other.run(
        heap -> {
          Bank bank = heap.root("busy", Bank::new);
          synchronized (bank) {
            bank.closed = true;
          }
        });
    writer.get();
    cluster.servers().startAll();
  }

  private static void auditWhileItMoves(Heap heap, int moves) {
    Bank bank = heap.root("busy", Bank::new);
    for (long end = bank.moves + moves; bank.moves < end; ) {
      assertThat(heap.snapshot(() -> List.of(bank.total(), (long) bank.accounts.size())))
          .containsExactly(Bank.TOTAL, (long) Bank.ACCOUNTS);
    }
  }

  static final class Counter {
    boolean wasFollowed;
    int count;
  }

  @Test
  void aBodyLeavesAllItsLocksBeforeItsBatchIsSaved() {
    List<Pending<Integer>> threads =
        Stream.generate(() -> one.submit(AtomicityIT::countUntilOneFollowsClosely))
            .limit(4)
            .toList();
    int bodies = threads.stream().mapToInt(Pending::get).sum();

    assertThat(bodies).isLessThan(MOST_BODIES);
    assertThat(other.<Integer>call(heap -> heap.root("nested", Nested::new).inner.count))
        .isEqualTo(bodies);
  }

  /** Both are on one stripe. A batch that spans two keeps its locks until it is decided. */
  static final class Nested {
    final Counter listed = new Counter();
    final Counter inner = new Counter();
  }

  /** Ends once some thread has got the inner lock behind a batch that is not yet saved. */
  private static int countUntilOneFollowsClosely(Heap heap) {
    Nested nested = heap.root("nested", Nested::new);
    Counter listed = nested.listed;
    Counter inner = nested.inner;
    int bodies = 0;
    for (; !inner.wasFollowed && bodies < MOST_BODIES; bodies++) {
      heap.atomically(
          List.of(listed),
          () -> {
            synchronized (inner) {
              inner.wasFollowed |= ((FrameworkHooks) heap).unsavedWrites().getAsBoolean();
              inner.count++;
            }
          });
    }
    return bodies;
  }

  static final class Guarded {
    final ReentrantLock lock = new ReentrantLock();
    final ReentrantReadWriteLock both = new ReentrantReadWriteLock();

    synchronized String holdsInside() {
      lock.lock();
      both.readLock().lock();
      try {
        return holds();
      } finally {
        both.readLock().unlock();
        lock.unlock();
      }
    }

    String holds() {
      return Thread.holdsLock(this) + " " + lock.getHoldCount() + " " + both.getReadHoldCount();
    }
  }

  @Test
  void aGetterInASnapshotFindsThatItHoldsItsLocks() {
    one.run(
        heap -> {
          Guarded guarded = heap.root("guarded", Guarded::new);
          assertThat(heap.snapshot(() -> guarded.holdsInside() + ", " + guarded.holds()))
              .isEqualTo("true 1 1, false 0 0");
        });
  }

  @Test
  void aSnapshotKeepsItsMomentWhileThisNodeSavesMore() {
    one.run(
        heap -> {
          Bank bank = heap.root("kept", Bank::new);
          long seen =
              heap.snapshot(
                  () -> {
                    CompletableFuture.runAsync(() -> bank.move(heap)).join();
                    return bank.moves;
                  });
          assertThat(seen).isZero();
          assertThat(bank.moves).isOne();
        });
  }

  @Test
  void aSnapshotRefusesWritesEvenUnderALockAndShowsEarlierOnes() {
    one.run(
        heap -> {
          Bank bank = heap.root("refusals", Bank::new);
          assertThatThrownBy(() -> heap.snapshot(() -> bank.moves++))
              .isInstanceOf(UnlockedWriteException.class)
              .hasMessageContainingAll("moves", "snapshot");
          assertThatThrownBy(() -> heap.snapshot(() -> bank.accounts.remove(1L)))
              .isInstanceOf(UnlockedWriteException.class);
          synchronized (bank) {
            bank.moves = 7;
            assertThatThrownBy(() -> heap.snapshot(() -> bank.moves++))
                .isInstanceOf(UnlockedWriteException.class);
            assertThat(heap.snapshot(() -> List.of(bank.moves, bank.total())))
                .containsExactly(7L, Bank.TOTAL);
          }
          assertThat(bank.total()).isEqualTo(Bank.TOTAL);
        });
  }

  @Test
  void aBodyThatThrowsLeavesOnlyWhatWasWrittenBeforeIt() {
    one.run(
        heap -> {
          Bank bank = heap.root("undone", Bank::new);
          Runnable failing =
              () -> {
                bank.move(heap);
                bank.accounts.clear();
                throw new ArithmeticException();
              };
          long batches = heap.statistics().batches();
          synchronized (bank) {
            bank.moves = 40;
            assertThatThrownBy(() -> heap.atomically(List.of(bank), failing))
                .isInstanceOf(ArithmeticException.class);
            assertThat(bank.moves).isEqualTo(40);
          }
          assertThat(heap.statistics().batches()).isEqualTo(batches + 1);
        });
    other.run(
        heap -> {
          Bank bank = heap.root("undone", Bank::new);
          assertThat(heap.snapshot(() -> List.of(bank.moves, bank.total())))
              .containsExactly(40L, Bank.TOTAL);
        });
  }

  @Test
  void locksNamedInOppositeOrdersDoNotDeadlock() {
    Pending<Void> forth = one.start(heap -> pay(heap, 1, 2));
    other.run(heap -> pay(heap, 2, 1));
    forth.get();
    long balance = one.call(heap -> heap.root("order", Bank::new).accounts.get(1L).balance());
    assertThat(balance).isEqualTo(100);
  }

  private static void pay(Heap heap, long from, long to) {
    Bank bank = heap.root("order", Bank::new);
    Bank.Account payer = bank.accounts.get(from);
    Bank.Account payee = bank.accounts.get(to);
    for (int i = 0; i < 300; i++) {
      heap.atomically(
          List.of(payer, payee),
          () -> {
            payer.balance--;
            payee.balance++;
          });
    }
  }
}
