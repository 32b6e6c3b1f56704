package io.oneheap.systemtests.coordination;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.oneheap.Heap;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Before JDK 24, a virtual thread keeps its carrier while it waits inside {@code synchronized}. */
class VirtualThreadsIT {
  private static final int THREADS = 10_000;
  private static final int PARTY = 20;

  /** More than the 256 carriers that the JDK allows. */
  private static final int QUEUE = 400;

  private static final int DESKS = 500;

  @RegisterExtension final TestCluster cluster = new TestCluster();

  static final class Desk {
    final int[] visits = {0};
    final Object drawer = new Object();
    final Lock lock = new ReentrantLock();
    int arrived;
  }

  static final class Settings {
    static final Desk DESK = Heap.connect().root("settings", Desk::new);
  }

  /** A thread that waits for a static initializer keeps its carrier, on any JDK. */
  @Test
  @Tag("newer-java")
  void busyThreadsAllReachAnInitializerThatNamesARoot() {
    TestNode node = cluster.node();
    Assumptions.assumeTrue(node.call(heap -> Runtime.version().feature()) >= 24);
    node.run(
        heap -> {
          Desk[] desks = desks(heap);
          long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(2);
          runAll(
              4 * DESKS, thread -> () -> keepBusyThenInitialize(desks[thread % DESKS], endNanos));
          assertThat(Settings.DESK).isSameAs(heap.root("settings", Desk::new));
        });
  }

  /** The unpark comes at any point of a save, also together with the node's own. */
  @Test
  @Tag("newer-java")
  void aSaveLeavesTheThreadsPermitToPark() {
    TestNode node = cluster.node();
    Assumptions.assumeTrue(node.call(heap -> Runtime.version().feature()) >= 24);
    node.run(
        heap -> {
          Desk[] desks = desks(heap);
          runAll(PARTY, thread -> () -> saveAndPark(desks[thread]));
        });
  }

  private static int saveAndPark(Desk desk) {
    Thread saver = Thread.currentThread();
    long patienceNanos = TimeUnit.SECONDS.toNanos(20);
    int round = 0;
    for (; round < 200; round++) {
      long delayNanos = round * 10_000L;
      CountDownLatch sent = new CountDownLatch(1);
      Runnable unpark =
          () -> {
            LockSupport.parkNanos(delayNanos);
            sent.countDown();
            LockSupport.unpark(saver);
          };
      new Thread(unpark).start();
      synchronized (desk) {
        desk.arrived++;
      }
      long startNanos = System.nanoTime();
      do {
        LockSupport.parkNanos(patienceNanos);
      } while (sent.getCount() > 0);
      assertThat(System.nanoTime() - startNanos).isLessThan(patienceNanos);
    }
    return round;
  }

  @Test
  @Tag("newer-java")
  void tenThousandLockAndLoadOnOneCore() {
    TestNode maker = cluster.node();
    Assumptions.assumeTrue(maker.call(heap -> Runtime.version().feature()) >= 21);
    maker.run(VirtualThreadsIT::desks);

    List<Pending<Void>> runs =
        cluster.nodes(2, "-XX:ActiveProcessorCount=1").stream()
            .map(node -> node.start(VirtualThreadsIT::visitAll))
            .toList();
    runs.forEach(Pending::get);

    maker.run(
        heap ->
            assertThat(heap.snapshot(() -> Stream.of(desks(heap)).map(d -> d.visits[0]).toList()))
                .containsOnly(2 * THREADS / DESKS));
  }

  /** Only JDK 21 to 23 could run out of carriers here. */
  @Test
  @Tag("newer-java")
  void holdersThatSleepInAFunctionOrAnAtomicBodyGoOn() {
    TestNode node = cluster.node();
    Assumptions.assumeTrue(node.call(heap -> Runtime.version().feature()) >= 21);
    node.run(
        heap -> {
          Map<String, Integer> counts = heap.root("counts", ConcurrentHashMap::new);
          Desk desk = heap.root("desk", Desk::new);
          runAll(QUEUE, thread -> () -> counts.merge("key", 1, (old, one) -> doze(old + one)));
          runAll(QUEUE, thread -> () -> heap.atomically(List.of(desk), () -> doze(++desk.arrived)));
          Desk[] desks = desks(heap);
          CountDownLatch inside = new CountDownLatch(QUEUE);
          runAll(
              QUEUE, thread -> () -> heap.atomically(List.of(desks[thread]), () -> gather(inside)));
          assertThat(counts.get("key")).isEqualTo(desk.arrived).isEqualTo(QUEUE);
        });
  }

  @Test
  @Tag("newer-java")
  @ExpectedToFail(
      value = "virtual-threads-use-up-carriers: a waiter inside a monitor keeps its carrier",
      withExceptions = AssertionError.class)
  void soDoesABodyWhoseWaitersAreInsideOtherMonitors() {
    TestNode node = cluster.node();
    int java = node.call(heap -> Runtime.version().feature());
    Assumptions.assumeTrue(java >= 21 && java < 24);
    boolean hasEnded = node.call(VirtualThreadsIT::endsBehindPinnedWaiters);
    assertThat(hasEnded).isTrue();
  }

  private static boolean endsBehindPinnedWaiters(Heap heap) throws Exception {
    Desk desk = heap.root("desk", Desk::new);
    CountDownLatch taken = new CountDownLatch(1);
    Callable<Integer> body = () -> heap.atomically(List.of(desk), () -> openAndSleep(taken));
    Callable<Integer> waiter =
        () -> {
          taken.await();
          synchronized (new Object()) {
            return heap.atomically(List.of(desk), () -> ++desk.arrived);
          }
        };
    try {
      runAll(QUEUE, thread -> thread == 0 ? body : waiter);
      return true;
    } catch (CancellationException e) {
      return false;
    }
  }

  private static int openAndSleep(CountDownLatch gate) {
    gate.countDown();
    Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(10));
    return 0;
  }

  /** The JVM cannot put a very deep stack aside, and throws where its thread would unmount. */
  @Test
  @Tag("newer-java")
  void anOverflowAmongBusyThreadsLosesNothing() {
    TestNode node = cluster.node();
    Assumptions.assumeTrue(node.call(heap -> Runtime.version().feature()) >= 24);
    node.run(
        heap -> {
          Desk[] desks = desks(heap);
          long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(3);
          runAll(8, thread -> () -> overflowUntil(desks[thread], endNanos));
        });
  }

  private static int overflowUntil(Desk desk, long endNanos) {
    int overflows = 0;
    while (System.nanoTime() - endNanos < 0) {
      try {
        synchronized (desk) {
          desk.arrived++;
          descend(desk);
        }
      } catch (StackOverflowError expected) {
        overflows++;
      }
    }
    synchronized (desk) {
      assertThat(desk.arrived).isEqualTo(overflows);
    }
    return overflows;
  }

  @SuppressWarnings("InfiniteRecursion")
  private static void descend(Desk desk) {
    synchronized (desk) {
      descend(desk);
    }
  }

  /** Ends only if all the bodies give up their carriers. */
  private static int gather(CountDownLatch inside) {
    inside.countDown();
    while (inside.getCount() > 0) {
      doze(0);
    }
    return 0;
  }

  private static int doze(int result) {
    LockSupport.parkNanos(1_000_000);
    return result;
  }

  private static Desk[] desks(Heap heap) {
    return heap.root("desks", () -> Stream.generate(Desk::new).limit(DESKS).toArray(Desk[]::new));
  }

  private static void visitAll(Heap heap) throws Exception {
    Desk[] desks = desks(heap);
    runAll(THREADS, thread -> () -> visit(desks, thread));
    runAll(PARTY, thread -> () -> meet(desks[0]));
    runAll(QUEUE, thread -> () -> dawdle(desks[0].lock));
  }

  /** Gives up once no thread has ended for 40 s, which is a hang, or after 120 s, a collapse. */
  private static void runAll(int count, IntFunction<Callable<Integer>> task) throws Exception {
    ExecutorService threads =
        (ExecutorService) Executors.class.getMethod("newVirtualThreadPerTaskExecutor").invoke(null);
    CompletionService<Integer> ends = new ExecutorCompletionService<>(threads);
    IntStream.range(0, count).mapToObj(task).toList().forEach(ends::submit);
    long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(120);
    for (int left = count; left > 0; left--) {
      long waitNanos = Math.min(TimeUnit.SECONDS.toNanos(40), endNanos - System.nanoTime());
      Future<Integer> ended = ends.poll(waitNanos, TimeUnit.NANOSECONDS);
      if (ended == null) {
        threads.shutdownNow();
        throw new CancellationException(left + " threads have not ended");
      }
      ended.get();
    }
  }

  /** Half of the threads take the drawer inside the lock of some desk. */
  private static int visit(Desk[] desks, int thread) {
    Desk desk = desks[thread % DESKS];
    if (thread / DESKS % 2 == 0) {
      return open(desk);
    }
    synchronized (desks[thread * 7 % DESKS]) {
      return open(desk);
    }
  }

  @SuppressWarnings("ThreadPriorityCheck") // It lets the other virtual threads run.
  private static int keepBusyThenInitialize(Desk desk, long endNanos) {
    int seen = 0;
    for (; System.nanoTime() - endNanos < 0; Thread.yield()) {
      for (int i = 0; i < PARTY; i++) {
        synchronized (desk) {
          seen += desk.arrived;
        }
      }
    }
    return seen + Settings.DESK.arrived;
  }

  private static int meet(Desk desk) throws InterruptedException {
    synchronized (desk) {
      desk.arrived++;
      desk.notifyAll();
      while (desk.arrived < 2 * PARTY) {
        desk.wait();
      }
      return desk.arrived;
    }
  }

  /** The holder gives up its carrier, and needs one again while all the others wait. */
  private static int dawdle(Lock lock) throws InterruptedException {
    lock.lock();
    try {
      Thread.sleep(1);
      return 0;
    } finally {
      lock.unlock();
    }
  }

  private static int open(Desk desk) {
    synchronized (desk.drawer) {
      return ++desk.visits[0];
    }
  }
}
