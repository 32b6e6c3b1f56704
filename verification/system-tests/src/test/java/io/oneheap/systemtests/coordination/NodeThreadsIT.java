package io.oneheap.systemtests.coordination;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.BatchRefusedException;
import io.oneheap.cluster.Await;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.Serializable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What the node's own waiting and encoding must not do to a program's threads. */
class NodeThreadsIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster(spec -> spec.withSize(1));

  private static final Duration PATIENCE = Duration.ofMinutes(1);

  /** How far each node is in a round of tries. */
  private static final AtomicInteger STEP = new AtomicInteger();

  private static TestNode node;

  static final class Box {
    final ReentrantReadWriteLock lock = new ReentrantReadWriteLock();
    List<String> letters = new ArrayList<>();
    int count;

    synchronized int add() {
      return ++count;
    }
  }

  @BeforeAll
  static void startNode() {
    node = cluster.node("-Xmx512m");
  }

  @Test
  void aSaveLeavesTheThreadsPermitToPark() {
    node.run(
        heap -> {
          Box box = heap.root("permit", Box::new);
          for (int i = 0; i < 20; i++) {
            long startNanos = System.nanoTime();
            LockSupport.unpark(Thread.currentThread());
            box.add();
            LockSupport.parkNanos(PATIENCE.toNanos());
            assertThat(System.nanoTime() - startNanos).isLessThan(PATIENCE.toNanos());
          }
        });
  }

  @Test
  void aValueThatIsRepeatedPastTheLimitIsRefusedAndTheNodeGoesOn() {
    node.run(
        heap -> {
          Box box = heap.root("repeats", Box::new);
          List<String> gigabyte = Collections.nCopies(100_000, "x".repeat(10_000));
          List<Runnable> stores =
              List.of(
                  () -> box.letters = new ArrayList<>(gigabyte),
                  () -> box.letters.addAll(gigabyte));
          for (Runnable store : stores) {
            assertThatThrownBy(
                    () -> {
                      synchronized (box) {
                        store.run();
                      }
                    })
                .isInstanceOf(BatchRefusedException.class);
          }
          assertThat(box.add()).isEqualTo(1);
        });
  }

  /** The reader's try may fail only for a try of the poller's that then succeeds. */
  @Test
  void aTryThatIsFailingDoesNotMakeAnotherFail() {
    TestNode poller = cluster.node();
    for (int round = 0; round < 60; round++) {
      String name = "tries " + round;
      Pending<Long> failedAt = node.submit(heap -> readAndTry(heap.root(name, Box::new)));
      awaitStep(node);
      Pending<Long> lastTryAt = poller.submit(heap -> poll(heap.root(name, Box::new)));
      awaitStep(poller);
      node.run(heap -> STEP.set(0));
      assertThat(failedAt.get()).isGreaterThanOrEqualTo(lastTryAt.get());
    }
  }

  /** When a call on the lock began and ended, and whether it got the lock. */
  private record Use(long fromNanos, long toNanos, boolean taken) implements Serializable {}

  @Test
  void aTryFailsOnlyBesideACallThatGetsTheLock() {
    List<Use> uses =
        Stream.of(node, cluster.node(), cluster.node())
            .map(each -> each.<List<Use>>submit(heap -> lockAndTry(heap.root("uses", Box::new))))
            .toList()
            .stream()
            .flatMap(pending -> pending.get().stream())
            .toList();

    for (Use use : uses) {
      assertThat(
              uses.stream()
                  .anyMatch(
                      other ->
                          other.taken
                              && other.fromNanos <= use.toNanos
                              && other.toNanos >= use.fromNanos))
          .as("%s has a cause", use)
          .isTrue();
    }
  }

  @SuppressWarnings("LockNotBeforeTry")
  private static List<Use> lockAndTry(Box box) {
    Lock lock = box.lock.writeLock();
    List<Use> uses = new ArrayList<>();
    box.add();
    Await.within(PATIENCE, () -> box.count == 3);
    for (int i = 0; i < 1500; i++) {
      long fromNanos = System.nanoTime();
      boolean taken = true;
      if (i % 3 == 0) {
        lock.lock();
        lock.unlock();
      } else {
        taken = tryOnce(lock);
      }
      uses.add(new Use(fromNanos, System.nanoTime(), taken));
      LockSupport.parkNanos(i % 7 * 50_000);
    }
    return uses;
  }

  private static void awaitStep(TestNode on) {
    assertThat(Await.within(PATIENCE, () -> on.call(heap -> STEP.compareAndSet(1, 2)))).isTrue();
  }

  /** Returns when its try failed, by a clock that all of a machine's processes share. */
  private static long readAndTry(Box box) {
    box.lock.readLock().lock();
    try {
      STEP.set(1);
      Await.within(PATIENCE, () -> STEP.get() == 0);
    } finally {
      box.lock.readLock().unlock();
    }
    return tryOnce(box.lock.writeLock()) ? Long.MAX_VALUE : System.nanoTime();
  }

  /** Returns when the try that succeeded began. */
  private static long poll(Box box) {
    STEP.set(1);
    while (true) {
      long beganNanos = System.nanoTime();
      if (tryOnce(box.lock.writeLock())) {
        return beganNanos;
      }
    }
  }

  private static boolean tryOnce(Lock lock) {
    boolean taken = lock.tryLock();
    if (taken) {
      lock.unlock();
    }
    return taken;
  }
}
