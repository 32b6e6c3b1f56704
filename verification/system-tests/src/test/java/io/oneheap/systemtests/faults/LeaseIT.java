package io.oneheap.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.Heap;
import io.oneheap.LeaseExpiredException;
import io.oneheap.PartlySavedException;
import io.oneheap.cluster.Await;
import io.oneheap.cluster.LocalServer;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.protocol.operator.ServerStatus;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.Serializable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class LeaseIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster();

  private static final Duration TWO_LEASES = Duration.ofSeconds(6);
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static TestNode first;
  private static TestNode second;

  @BeforeAll
  static void startNodes() {
    first = cluster.node();
    second = cluster.node();
    first.run(heap -> {});
    second.run(heap -> {});
  }

  @Test
  @Tag("alone") // It starves whatever runs beside it.
  void fullCpuCostsNoLease() {
    Holder holder = Holder.enter(first, "busy");
    Pending<Long> waiter = second.submit(heap -> Tally.of(heap, "busy").read());
    first.run(heap -> spinOnEveryCore());

    assertThat(waiter.isDone()).isFalse();
    holder.leave();
    assertThat(waiter.get()).isEqualTo(100);
  }

  @Test
  void aFrozenHolderLosesItsLeaseAndItsBatchAndRejoins() {
    long oldToken = first.call(heap -> token(heap, "frozen"));
    Holder holder = Holder.enter(first, "frozen");
    first.process().freeze();
    try {
      assertThat(second.<Long>call(heap -> Tally.of(heap, "frozen").add(1))).isEqualTo(1);
      assertThat(second.<Long>call(heap -> token(heap, "frozen"))).isGreaterThan(oldToken);
    } finally {
      first.process().thaw();
    }

    assertThatThrownBy(holder::leave).isInstanceOf(LeaseExpiredException.class);
    assertThat(first.<Long>call(heap -> Tally.of(heap, "frozen").count)).isEqualTo(1);
    assertThat(first.<Long>call(heap -> Tally.of(heap, "frozen").add(1))).isEqualTo(2);
    assertThat(second.<Long>call(heap -> Tally.of(heap, "frozen").read())).isEqualTo(2);
  }

  @Test
  void aHolderKeepsItsLockAndItsChangesThroughAFailover() {
    Holder holder = Holder.enter(first, "failover");
    Pending<Long> waiter = second.submit(heap -> Tally.of(heap, "failover").read());
    cluster.servers().active().kill();
    second.run(heap -> Tally.of(heap, "after failover").add(1));
    cluster.servers().startAll();
    cluster.servers().awaitServing();

    assertThat(waiter.isDone()).isFalse();
    holder.leave();
    assertThat(waiter.get()).isEqualTo(100);
  }

  @Test
  void anAtomicBodyThrowsOnlyIfItsBatchWasNotSaved() {
    assertTruthfulWhenTheLeaseEndsAfterTheSave(
        "atomic",
        (heap, name) ->
            heap.atomically(
                List.of(Tally.of(heap, name), Tally.of(heap, "second lock")),
                () -> writeOnCue(heap, name)));
  }

  /** The body keeps the locks that it leaves, and they are released after the batch too. */
  @Test
  void anAtomicBodyWithNestedLocksThrowsOnlyIfItsBatchWasNotSaved() {
    assertTruthfulWhenTheLeaseEndsAfterTheSave(
        "nested",
        (heap, name) ->
            heap.atomically(
                List.of(Tally.of(heap, name), Tally.of(heap, "second lock")),
                () -> {
                  Tally.of(heap, "third lock").add(1);
                  synchronized (Tally.of(heap, name)) {
                    return writeOnCue(heap, name);
                  }
                }));
  }

  @Test
  void aWriteLockThrowsOnlyIfItsBatchWasNotSaved() {
    assertTruthfulWhenTheLeaseEndsAfterTheSave(
        "read-write",
        (heap, name) -> {
          Lock lock = heap.root("lock", () -> new ReentrantReadWriteLock()).writeLock();
          lock.lock();
          try {
            return writeOnCue(heap, name);
          } finally {
            lock.unlock();
          }
        });
  }

  private static boolean writeOnCue(Heap heap, String name) {
    Tally tally = Tally.of(heap, name);
    tally.increments.add(tally.count++);
    Cue.give(name + " written");
    return Await.within(PATIENCE, () -> Cue.isGiven(name + " publish"));
  }

  private interface Section extends BiFunction<Heap, String, Boolean>, Serializable {}

  /** The batch is saved while its node is frozen, and the lease is gone before the node hears. */
  private static void assertTruthfulWhenTheLeaseEndsAfterTheSave(String name, Section section) {
    // The freeze may come before the batch has left, and such a round misses the case.
    assertThat(IntStream.range(0, 5).anyMatch(round -> isSavedTruthfully(name + round, section)))
        .as("a batch was saved")
        .isTrue();
  }

  private static boolean isSavedTruthfully(String name, Section section) {
    Pending<Boolean> returned =
        first.submit(
            heap -> {
              try {
                return section.apply(heap, name);
              } catch (LeaseExpiredException e) {
                return false;
              } catch (PartlySavedException e) {
                // The cues are calls into a library, which may have set off other work.
                assertThat(e).hasCauseInstanceOf(LeaseExpiredException.class);
                return false;
              }
            });
    Cue.awaitFrom(first, returned, name + " written");
    LocalServer active = cluster.servers().active();
    active.freeze();
    first.run(
        heap -> {
          long batches = heap.statistics().batches();
          Cue.give(name + " publish");
          assertThat(Await.within(PATIENCE, () -> heap.statistics().batches() > batches)).isTrue();
        });
    first.process().freeze();
    active.thaw();

    long saved =
        second.call(
            heap -> {
              Lock lock = heap.root("lock", () -> new ReentrantReadWriteLock()).readLock();
              lock.lock();
              try {
                return Tally.of(heap, name).read();
              } finally {
                lock.unlock();
              }
            });
    first.process().thaw();

    assertThat(returned.get()).isEqualTo(saved == 1);
    return saved == 1;
  }

  /** A node that is killed stays a member until its lease runs out. */
  @Test
  void aCleanShutdownFreesLocksWithoutWaitingForTheLease() {
    TestNode leaver = cluster.node();
    leaver.run(heap -> Tally.of(heap, "cached").add(1));
    Holder.enter(leaver, "held");
    long members = active().contents().nodes();
    leaver.process().stop();

    assertThat(active().contents().nodes()).isEqualTo(members - 1);
    assertThat(second.<Long>call(heap -> Tally.of(heap, "cached").read())).isEqualTo(1);
    assertThat(second.<Long>call(heap -> Tally.of(heap, "held").read())).isZero();
  }

  private static ServerStatus active() {
    return cluster.servers().active().awaitStatus();
  }

  private static long token(Heap heap, String name) {
    Tally tally = Tally.of(heap, name);
    synchronized (tally) {
      return heap.fencingToken(tally);
    }
  }

  /** Each thread also makes garbage, as a busy application does. */
  private static void spinOnEveryCore() throws InterruptedException {
    long endNanos = System.nanoTime() + TimeUnit.NANOSECONDS.convert(TWO_LEASES);
    List<Thread> threads = new ArrayList<>();
    for (int i = 0; i < 2 * Runtime.getRuntime().availableProcessors(); i++) {
      threads.add(
          new Thread(
              () -> {
                byte[][] garbage = new byte[1024][];
                for (int n = 0; System.nanoTime() - endNanos < 0; n = (n + 1) % garbage.length) {
                  garbage[n] = new byte[n];
                }
              }));
    }
    threads.forEach(Thread::start);
    for (Thread thread : threads) {
      thread.join();
    }
  }
}
