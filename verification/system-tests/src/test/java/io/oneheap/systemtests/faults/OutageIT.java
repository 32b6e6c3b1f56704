package io.oneheap.systemtests.faults;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.HeapException;
import io.oneheap.HeapUnavailableException;
import io.oneheap.OutcomeUnknownException;
import io.oneheap.cluster.Await;
import io.oneheap.cluster.LocalServer;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class OutageIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  private static final Duration TIMEOUT = Duration.ofSeconds(4);

  /** Each node's own, found while the heap still served. */
  private static Tally watched;

  @Test
  void withTwoServersGoneCallsStallThenThrowAndServiceReturnsUnaided() {
    TestNode node = cluster.node("-Doneheap.timeout=" + TIMEOUT.toSeconds() + "s");
    node.run(heap -> (watched = Tally.of(heap, "watched")).add(1));
    Holder holder = Holder.enter(node, "in flight");

    // The active stays, with all the data, and must still refuse.
    long beganNanos = System.nanoTime();
    cluster.servers().mirrors().forEach(LocalServer::kill);
    Pending<Void> unlockedReads =
        node.start(heap -> Await.within(Duration.ofMinutes(1), () -> watched.count != 1));
    assertThatThrownBy(holder::leave).isInstanceOf(OutcomeUnknownException.class);
    assertThat(Duration.ofNanos(System.nanoTime() - beganNanos)).isGreaterThan(TIMEOUT);
    assertThatThrownBy(unlockedReads::get).isInstanceOf(HeapUnavailableException.class);
    assertThatThrownBy(() -> node.run(heap -> watched.add(1)))
        .isInstanceOf(HeapUnavailableException.class);

    cluster.servers().startAll();
    cluster.servers().awaitServing();
    assertThat(Await.within(Duration.ofMinutes(1), () -> serves(node))).isTrue();
    assertThat(node.<Long>call(heap -> watched.add(1))).isEqualTo(2);
    long decided = node.call(heap -> Tally.of(heap, "in flight").read());
    assertThat(decided).isIn(0L, 100L);
    assertThat(cluster.node().<Long>call(heap -> Tally.of(heap, "in flight").read()))
        .isEqualTo(decided);
  }

  // Not fields of a shared object, which could not be read in an outage.
  private static ReentrantLock lock;
  private static ReentrantReadWriteLock readWrite;
  private static BlockingQueue<String> jobs;
  private static Semaphore permits;
  private static Semaphore fairPermits;
  private static Semaphore leasedPermits;
  private static CountDownLatch done;

  @Test
  void timedAndInterruptedCallsEndInAnOutageAndTakeNothing() {
    TestNode node = cluster.node("-Doneheap.timeout=60s");
    node.run(
        heap -> {
          lock = heap.root("lock", () -> new ReentrantLock());
          readWrite = heap.root("readWrite", () -> new ReentrantReadWriteLock());
          jobs = heap.root("jobs", () -> new LinkedBlockingQueue<>(List.of("job")));
          permits = heap.root("permits", () -> new Semaphore(1));
          fairPermits = heap.root("fair permits", () -> new Semaphore(1, true));
          leasedPermits = heap.permits("leased", 1);
          done = heap.root("done", () -> new CountDownLatch(1));
        });
    cluster.servers().servers().forEach(LocalServer::freeze);
    node.run(
        heap -> {
          Lock named = heap.lock("never granted");
          assertThat(named.tryLock()).isFalse();
          assertThat(named.tryLock(50, MILLISECONDS)).isFalse();
          assertThat(lock.tryLock(50, MILLISECONDS)).isFalse();
          assertThat(readWrite.writeLock().tryLock()).isFalse();
          assertThat(readWrite.readLock().tryLock(50, MILLISECONDS)).isFalse();
          assertRefused(() -> jobs.poll(50, MILLISECONDS));
          assertRefused(() -> jobs.offer("late", 50, MILLISECONDS));
          assertRefused(() -> permits.tryAcquire(50, MILLISECONDS));
          assertRefused(() -> fairPermits.tryAcquire(50, MILLISECONDS));
          assertRefused(() -> leasedPermits.tryAcquire(50, MILLISECONDS));
          assertRefused(() -> done.await(50, MILLISECONDS));
          assertEndsOnInterrupt(jobs::take);
          assertEndsOnInterrupt(() -> jobs.put("late"));
          assertEndsOnInterrupt(permits::acquire);
          assertEndsOnInterrupt(done::await);
          assertEndsOnInterrupt(lock::lockInterruptibly);
        });

    cluster.servers().servers().forEach(LocalServer::thaw);
    node.run(
        heap -> {
          assertThat(jobs.toArray()).containsExactly("job");
          assertThat(permits.availablePermits()).isOne();
          assertThat(lock.isLocked()).isFalse();
        });
  }

  @Test
  void aPermitsReleaseThatNoServerConfirmsThrows_andIsSavedLater() {
    TestNode node = cluster.node("-Doneheap.timeout=5s");
    node.run(heap -> heap.permits("checkout", 1).acquire());
    cluster.servers().servers().forEach(LocalServer::kill);
    node.run(
        heap ->
            assertThatThrownBy(heap.permits("checkout", 1)::release)
                .isInstanceOf(OutcomeUnknownException.class)
                .hasMessageContaining("\"checkout\""));

    cluster.servers().startAll();
    cluster.node().run(heap -> heap.permits("checkout", 1).acquire());
  }

  private static void assertRefused(ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOf(HeapUnavailableException.class)
        .hasMessageContaining("this call's time limit");
  }

  private static void assertEndsOnInterrupt(ThrowingCallable call) {
    CompletableFuture.delayedExecutor(50, MILLISECONDS).execute(Thread.currentThread()::interrupt);
    assertThatThrownBy(call).isInstanceOf(InterruptedException.class);
    assertThat(Thread.interrupted()).isFalse();
  }

  @Test
  void aThreadThatWasInsideAMonitorAsItWasSharedLeavesItInAnOutage() {
    TestNode node = cluster.node("-Doneheap.timeout=1s");
    Pending<Void> inside =
        node.start(
            heap -> {
              Tally tally = new Tally();
              synchronized (tally) {
                watched = tally;
                Cue.give("inside");
                Cue.await("may leave");
              }
            });
    Cue.awaitFrom(node, inside, "inside");
    node.run(heap -> heap.root("shared meanwhile", () -> watched));

    cluster.servers().servers().forEach(LocalServer::kill);
    assertThat(Await.within(Duration.ofMinutes(1), () -> !readsUnlocked(node))).isTrue();
    node.run(heap -> Cue.give("may leave"));
    assertThatThrownBy(inside::get).isInstanceOf(HeapUnavailableException.class);
  }

  private static boolean readsUnlocked(TestNode node) {
    try {
      return node.call(heap -> watched.count == 0);
    } catch (HeapUnavailableException lapsed) {
      return false;
    }
  }

  @Test
  void aNodeShutsDownThoughNoServerAnswersAndABatchIsUnsaved() {
    TestNode node = cluster.node("-Doneheap.timeout=60min");
    Holder.enter(node, "unsaved");
    cluster.servers().servers().forEach(LocalServer::freeze);
    node.run(heap -> Cue.give("unsaved may leave"));

    node.process().stop(); // Throws if it has to kill.
    assertThat(node.process().isRunning()).isFalse();
  }

  private static boolean serves(TestNode node) {
    try {
      node.run(heap -> watched.read());
      return true;
    } catch (HeapException stillRefusing) {
      return false;
    }
  }
}
