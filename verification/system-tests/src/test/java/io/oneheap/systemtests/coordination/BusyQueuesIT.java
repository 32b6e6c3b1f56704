package io.oneheap.systemtests.coordination;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.Heap;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.lang.management.LockInfo;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.util.AbstractCollection;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One thread's call on a queue is held up in the program's code, and another uses the queue. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BusyQueuesIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster();
  private static TestNode node;

  /** It is equal to one number, and says so only to a thread that can get its monitor. */
  private static final class Wanted {
    private final int number;

    Wanted(int number) {
      this.number = number;
    }

    @Override
    public synchronized boolean equals(@Nullable Object other) {
      return other instanceof Integer given && given == number;
    }

    @Override
    public int hashCode() {
      return number;
    }
  }

  @BeforeAll
  static void startNode() {
    node = cluster.node();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDrainHoldsUpNeitherTheLengthNorAPut(boolean shared) {
    node.run(
        heap -> {
          BlockingQueue<Integer> queue =
              shareIf(heap, shared, "drained", new LinkedBlockingQueue<>(3));
          queue.addAll(List.of(1, 2));
          List<Integer> batch = Collections.synchronizedList(new ArrayList<>());
          FutureTask<Integer> drain;
          FutureTask<Integer> take;
          FutureTask<Object> put;
          synchronized (batch) {
            drain = blockedAt(batch, () -> queue.drainTo(batch));
            assertThat(promptly(() -> List.of(queue.size(), queue.offer(3), queue.offer(4))))
                .isEqualTo(List.of(2, true, false));
            take = heldUp(queue::take);
            put = heldUp(() -> queue.offer(5, 1_000, SECONDS));
          }
          assertThat(List.of(drain.get(), take.get(), put.get())).containsExactly(2, 3, true);
          assertThat(batch).containsExactly(1, 2);
          assertThat(queue).hasSize(1).containsExactly(5);
        });
  }

  @Test
  void norDoesOneThatWaitsForASharedTarget() {
    node.run(
        heap -> {
          BlockingQueue<Integer> queue =
              heap.root("source", () -> new LinkedBlockingQueue<>(List.of(1, 2)));
          List<Integer> batch =
              heap.root("target", () -> Collections.synchronizedList(new ArrayList<>()));
          FutureTask<Integer> drain;
          synchronized (batch) {
            drain = start(() -> queue.drainTo(batch), thread -> isIn(thread, "add"));
            queue.put(3);
          }
          assertThat(drain.get()).isEqualTo(2);
          assertThat(batch).containsExactly(1, 2);
          assertThat(queue).containsExactly(3);
        });
  }

  private static boolean isIn(Thread thread, String method) {
    return Stream.of(thread.getStackTrace())
        .anyMatch(
            frame ->
                frame.getClassName().endsWith(".Drain") && frame.getMethodName().equals(method));
  }

  /** It saves each element by itself, and its node dies at the third. */
  private static final class Doomed extends AbstractCollection<Integer> {
    private final List<Integer> saved;

    Doomed(List<Integer> saved) {
      this.saved = saved;
    }

    @Override
    public boolean add(Integer element) {
      if (element == 3) {
        Runtime.getRuntime().halt(0);
      }
      return saved.add(element);
    }

    @Override
    public Iterator<Integer> iterator() {
      return saved.iterator();
    }

    @Override
    public int size() {
      return saved.size();
    }
  }

  @Test
  void afterADeathInMidDrain_eachElementIsInOnePlace() {
    TestNode doomed = cluster.node();
    assertThatThrownBy(() -> doomed.run(heap -> pending(heap).drainTo(new Doomed(running(heap)))))
        .isInstanceOf(Throwable.class);

    node.run(
        heap -> {
          assertThat(pending(heap)).hasSize(2).containsExactly(3, 4);
          assertThat(running(heap)).containsExactly(1, 2);
        });
  }

  private static BlockingQueue<Integer> pending(Heap heap) {
    return heap.root("pending", () -> new LinkedBlockingQueue<>(List.of(1, 2, 3, 4)));
  }

  private static List<Integer> running(Heap heap) {
    return heap.root("running", () -> new CopyOnWriteArrayList<>());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSearchOfALockFreeQueueHoldsUpNothing(boolean shared) {
    node.run(
        heap -> {
          Queue<Integer> queue = shareIf(heap, shared, "queue", new ConcurrentLinkedQueue<>());
          queue.addAll(IntStream.range(0, 400).map(each -> each % 300).boxed().toList());
          Wanted wanted = new Wanted(7);
          FutureTask<Boolean> search;
          FutureTask<Boolean> removal;
          synchronized (wanted) {
            search = blockedAt(wanted, () -> queue.contains(wanted));
            removal = blockedAt(wanted, () -> queue.remove(wanted));
            // That takes the first 7, and unlinks the chunks that the two calls would read next.
            assertThat(promptly(() -> queue.removeIf(each -> each > 7) && queue.remove(7)))
                .isTrue();
          }
          assertThat(List.of(search.get(), removal.get())).containsOnly(true);
          assertThat(queue).hasSize(14).doesNotContain(7);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesOneFromTheBack(boolean shared) {
    node.run(
        heap -> {
          Deque<Integer> deque = shareIf(heap, shared, "deque", new ConcurrentLinkedDeque<>());
          deque.addAll(List.of(7, 1, 7, 2));
          Wanted wanted = new Wanted(7);
          FutureTask<Boolean> removal;
          synchronized (wanted) {
            removal = blockedAt(wanted, () -> deque.removeLastOccurrence(wanted));
            assertThat(promptly(() -> deque.offerFirst(0))).isTrue();
          }
          assertThat(removal.get()).isTrue();
          assertThat(deque).containsExactly(0, 7, 1, 2);
        });
  }

  private static <T> T shareIf(Heap heap, boolean shared, String name, T queue) {
    return shared ? heap.root(name, () -> queue) : queue;
  }

  /** Starts a call, and returns once it is waiting for a monitor. */
  private static <T> FutureTask<T> blockedAt(Object monitor, Callable<T> call) {
    return start(
        call,
        thread -> {
          ThreadInfo info = ManagementFactory.getThreadMXBean().getThreadInfo(thread.getId());
          LockInfo lock = info == null ? null : info.getLockInfo();
          return lock != null && lock.getIdentityHashCode() == System.identityHashCode(monitor);
        });
  }

  private static <T> FutureTask<T> heldUp(Callable<T> call) {
    return start(call, thread -> thread.getState() != Thread.State.RUNNABLE);
  }

  private static <T> FutureTask<T> start(Callable<T> call, Predicate<Thread> isWaiting) {
    FutureTask<T> result = new FutureTask<>(call);
    Thread thread = new Thread(result);
    thread.start();
    while (!result.isDone() && !isWaiting.test(thread)) {
      Thread.yield();
    }
    assertThat(result).isNotDone();
    return result;
  }

  private static <T> T promptly(Callable<T> call) throws Exception {
    return started(call).get(20, SECONDS);
  }

  private static <T> FutureTask<T> started(Callable<T> call) {
    FutureTask<T> result = new FutureTask<>(call);
    new Thread(result).start();
    return result;
  }
}
