package io.oneheap.systemtests.faults;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.Heap;
import io.oneheap.HeapUnavailableException;
import io.oneheap.LeaseExpiredException;
import io.oneheap.PartlySavedException;
import io.oneheap.cluster.Await;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.Homes;
import io.oneheap.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Threads take from a queue, a semaphore or a lock on one stripe while another is away. */
class TakersInOutageIT {
  @RegisterExtension final TestCluster cluster = Homes.cluster();

  static final class Leader {
    int term;
  }

  @Test
  void aTimedCallThatAnotherStripeHoldsUpNeverSaysThatNothingIsThere() {
    TestNode node = cluster.node();
    node.run(heap -> Homes.on(heap, 0, "jobs", () -> new LinkedBlockingQueue<>(List.of(1, 2, 3))));
    List<Pending<Boolean>> calls = new ArrayList<>();
    for (String call :
        List.of("put", "poll behind put", "poll", "offer", "permit", "lock", "latch")) {
      calls.add(node.submit(heap -> succeeds(heap, call)));
      Cue.awaitFrom(node, calls.get(calls.size() - 1), call);
    }
    var stalled = cluster.servers().active(2);
    stalled.freeze();
    try {
      node.run(heap -> Cue.give("frozen"));
      Await.sleep(Duration.ofSeconds(4)); // A lease.
      node.run(heap -> Cue.give("away"));
      Await.sleep(Duration.ofSeconds(7)); // A call makes two attempts, and an outage takes 3 s.
    } finally {
      stalled.thaw();
    }

    assertThat(calls.stream().map(Pending::get)).containsOnly(true);
  }

  static final class Office {
    final String name;
    final long budget;
    final double rate;
    final Lock lock = new ReentrantLock();
    int visits;

    Office(String name, long budget, double rate) {
      this.name = name;
      this.budget = budget;
      this.rate = rate;
    }
  }

  @Test
  void underALockOfAnAbsentStripe_finalFieldsAreReadAndCallsThatFindNothingEndInTime() {
    TestNode node = cluster.node();
    cluster
        .node()
        .run(heap -> Homes.on(heap, 2, "office", () -> new Office("north", 1L << 40, 0.5)));
    Pending<Void> leader =
        node.start(
            heap -> {
              var empty = Homes.on(heap, 0, "empty", () -> new LinkedBlockingQueue<Integer>());
              var full =
                  Homes.on(heap, 0, "full", () -> new ArrayBlockingQueue<>(1, true, List.of(1)));
              Semaphore permits = Homes.on(heap, 0, "permits", () -> new Semaphore(0, true));
              Office office = Homes.on(heap, 2, "office", () -> new Office("", 0, 0));
              CountDownLatch latch = Homes.on(heap, 0, "latch", () -> new CountDownLatch(1));
              Lock lock = office.lock;
              synchronized (office) {
                office.visits++;
                Cue.give("leading");
                Cue.await("away");
                synchronized (new Object()) { // Under an unshared lock, each read asks the node.
                  assertThat(List.of(office.name, office.budget, office.rate))
                      .isEqualTo(List.of("north", 1L << 40, 0.5));
                  assertThat(office.lock).isSameAs(lock);
                }
                assertThat(empty.poll(100, MILLISECONDS)).isNull();
                assertThat(full.offer(2, 100, MILLISECONDS)).isFalse();
                assertThat(permits.tryAcquire(100, MILLISECONDS)).isFalse();
                assertThat(latch.await(100, MILLISECONDS)).isFalse();
                Cue.give("answered");
              }
            });
    Cue.awaitFrom(node, leader, "leading");
    cluster.servers().active(2).kill();
    Await.sleep(Duration.ofSeconds(4)); // A lease.
    node.run(heap -> Cue.give("away"));

    Cue.awaitFrom(node, leader, "answered");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aTimedPollThrowsBehindAPutWhoseBatchNeedsAnAbsentStripe_andTakesNothing(boolean sameNode) {
    TestNode node = cluster.node("-Doneheap.timeout=120s");
    TestNode poller = sameNode ? node : cluster.node("-Doneheap.timeout=60s");
    node.run(heap -> Homes.on(heap, 0, "jobs", () -> new LinkedBlockingQueue<>(List.of(1))));
    poller.run(TakersInOutageIT::jobs);
    Pending<Boolean> put = node.submit(heap -> succeeds(heap, "put"));
    Cue.awaitFrom(node, put, "put");
    long batches = node.call(heap -> heap.statistics().batches());
    var stalled = cluster.servers().active(2);
    stalled.freeze();
    try {
      node.run(
          heap -> {
            Cue.give("frozen");
            assertThat(
                    Await.within(
                        Duration.ofMinutes(1), () -> heap.statistics().batches() > batches))
                .isTrue();
          });
      Await.sleep(Duration.ofSeconds(4)); // A lease.
      poller.run(
          heap ->
              assertThatThrownBy(() -> jobs(heap).poll(1, MILLISECONDS))
                  .isInstanceOf(HeapUnavailableException.class)
                  .hasMessageContaining("this call's time limit"));
    } finally {
      stalled.thaw();
    }
    put.get();
    poller.run(heap -> assertThat(jobs(heap).peek()).isOne());
  }

  /** Returns false only if the call says so. An exception is no answer. */
  private static boolean succeeds(Heap heap, String call) throws InterruptedException {
    BlockingQueue<Integer> jobs = jobs(heap);
    Semaphore permits = Homes.on(heap, 0, "permits", () -> new Semaphore(1));
    Lock lock = Homes.on(heap, 0, "lock", ReentrantLock::new);
    CountDownLatch latch = Homes.on(heap, 0, "latch", () -> new CountDownLatch(0));
    Leader leader = Homes.on(heap, call.equals("poll behind put") ? 1 : 2, call, Leader::new);
    boolean answer = true;
    try {
      synchronized (leader) {
        leader.term++;
        Cue.give(call);
        Cue.await(call.equals("put") ? "frozen" : "away");
        answer =
            switch (call) {
              case "put" -> jobs.add(4); // Its batch spans both stripes.
              case "offer" -> jobs.offer(5, 1, MILLISECONDS);
              case "permit" -> permits.tryAcquire(1, MILLISECONDS);
              case "lock" -> tryAndUnlock(lock);
              case "latch" -> latch.await(1, MILLISECONDS);
              default -> jobs.poll(1, MILLISECONDS) != null;
            };
      }
    } catch (HeapUnavailableException e) {
      assertThat(call).as("a call that may throw at its limit").isNotIn("put", "lock");
      assertThat(e).hasMessageContaining("this call's time limit");
    } catch (LeaseExpiredException | PartlySavedException e) {
      return answer;
    }
    return answer;
  }

  private static boolean tryAndUnlock(Lock lock) throws InterruptedException {
    boolean taken = lock.tryLock(1, MILLISECONDS);
    if (taken) {
      lock.unlock();
    }
    return taken;
  }

  @Test
  void theOtherTakerGetsAJob() {
    takeBehindAStalledTaker(false);
  }

  @Test
  void alsoInAFairLine() {
    takeBehindAStalledTaker(true);
  }

  private void takeBehindAStalledTaker(boolean fair) {
    TestNode node = cluster.node();
    node.run(heap -> Homes.on(heap, 0, "jobs", () -> new ArrayBlockingQueue<>(10, fair)));
    node.start(
        heap -> {
          synchronized (Homes.on(heap, 2, "leader", Leader::new)) {
            jobs(heap).take();
          }
        });
    awaitTakers(node, 1);
    Pending<Integer> job = node.submit(heap -> jobs(heap).take());
    awaitTakers(node, 2);
    cluster.servers().active(2).kill();
    Await.sleep(Duration.ofSeconds(4)); // A lease, after which the first taker stalls.

    node.run(heap -> jobs(heap).add(1));

    assertThat(Await.within(Duration.ofSeconds(10), job::isDone)).isTrue();
    assertThat(job.get()).isOne();
  }

  private static void awaitTakers(TestNode node, int count) {
    assertThat(Await.within(Duration.ofMinutes(1), () -> node.call(heap -> takers()) == count))
        .isTrue();
  }

  private static long takers() {
    return Thread.getAllStackTraces().entrySet().stream()
        .filter(thread -> thread.getKey().getState() != Thread.State.RUNNABLE)
        .map(thread -> Stream.of(thread.getValue()).map(StackTraceElement::getMethodName).toList())
        .filter(names -> names.contains("takeFirst"))
        .count();
  }

  private static BlockingQueue<Integer> jobs(Heap heap) {
    return Homes.on(heap, 0, "jobs", () -> null);
  }
}
