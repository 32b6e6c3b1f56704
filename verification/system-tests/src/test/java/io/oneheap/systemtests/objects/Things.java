package io.oneheap.systemtests.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Heap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.ToIntFunction;

/** Something of each kind that takes shared locks, and a step on each for errors to cut short. */
final class Things {
  final Lock lock = new ReentrantLock();
  final ReadWriteLock readWrite = new ReentrantReadWriteLock();
  final List<Integer> list = new ArrayList<>();
  final List<Integer> copying = new CopyOnWriteArrayList<>();
  final Map<Integer, Box> hashed = new HashMap<>();
  final Map<Integer, Box> sorted = new TreeMap<>();
  final Map<Integer, Box> concurrent = new ConcurrentHashMap<>();
  final BlockingQueue<Integer> queue = new LinkedBlockingQueue<>();
  final Semaphore permits = new Semaphore(0);
  final AtomicInteger atomic = new AtomicInteger();
  final LongAdder adder = new LongAdder();
  final Box other = new Box();
  volatile int flag;
  int count;

  synchronized int count() {
    return count;
  }

  int countUnder(Lock under, int more) {
    under.lock();
    try {
      return more == 0 ? count : ++count;
    } finally {
      under.unlock();
    }
  }

  synchronized void locked(Step step) throws Exception {
    step.take(this);
  }

  synchronized int wholeEntries(Map<Integer, Box> map) {
    map.forEach((key, value) -> assertThat(value.value).isEqualTo(key));
    return map.size();
  }

  /** It first loads when the stack is nearly full. */
  static final class Late {
    static void add(Things things) {
      synchronized (things) {
        things.count++;
      }
    }
  }

  interface Step {
    void take(Things things) throws Exception;
  }

  /** A step, and how to count the steps that were saved, under the same locks. */
  @SuppressWarnings("ImmutableEnumChecker")
  enum Kind {
    MONITOR(t -> t.locked(same -> same.count++), Things::count),
    LATE_CLASS(t -> Late.add(t), Things::count),
    WAIT(t -> t.locked(Things::waitAndCount), Things::count),
    ATOMICALLY(Things::countBoth, Things::bothCounts),
    SNAPSHOT(Things::countInSnapshot, Things::count),
    LOCK(t -> t.countUnder(t.lock, 1), t -> t.countUnder(t.lock, 0)),
    WRITE_LOCK(
        t -> t.countUnder(t.readWrite.writeLock(), 1),
        t -> t.countUnder(t.readWrite.readLock(), 0)),
    LIST(t -> t.locked(same -> same.list.add(0, 1)), t -> sum(t, t.list)),
    COPYING_LIST(t -> t.copying.add(1), t -> sum(t, t.copying)),
    HASH_MAP(t -> t.locked(same -> putNext(same.hashed)), t -> t.wholeEntries(t.hashed)),
    TREE_MAP(t -> t.locked(same -> putNext(same.sorted)), t -> t.wholeEntries(t.sorted)),
    CONCURRENT_MAP(t -> putNext(t.concurrent), t -> t.wholeEntries(t.concurrent)),
    PUT_ALL(Things::putNextInBulk, t -> t.wholeEntries(t.concurrent)),
    QUEUE(t -> t.queue.add(1), t -> t.queue.drainTo(new ArrayList<>())),
    SEMAPHORE(t -> t.permits.release(), t -> t.permits.drainPermits()),
    ATOMIC(t -> t.atomic.incrementAndGet(), t -> t.atomic.getAndSet(0)),
    ADDER(t -> t.adder.increment(), t -> (int) t.adder.sumThenReset()),
    SUM(t -> t.adder.add(t.adder.sum() < 0 ? 0 : 1), t -> (int) t.adder.sumThenReset()),
    VOLATILE(t -> t.flag = t.flag + 1, t -> t.flag);

    final Step step;
    final ToIntFunction<Things> saved;

    Kind(Step step, ToIntFunction<Things> saved) {
      this.step = step;
      this.saved = saved;
    }
  }

  private static void waitAndCount(Things things) throws InterruptedException {
    things.notifyAll();
    things.wait(1);
    things.count++;
  }

  private static void countBoth(Things things) {
    Heap.connect()
        .atomically(List.of(things, things.other), () -> things.count++ + things.other.count++);
  }

  private static int bothCounts(Things things) {
    assertThat(things.other.count()).isEqualTo(things.count());
    return things.count();
  }

  private static void countInSnapshot(Things things) {
    int seen = Heap.connect().snapshot(() -> things.count);
    synchronized (things) {
      things.count = seen + 1;
    }
  }

  private static void putNext(Map<Integer, Box> map) {
    int key = map.size();
    map.put(key, new Box(key));
  }

  private static void putNextInBulk(Things things) {
    int key = things.concurrent.size();
    things.concurrent.putAll(Map.of(key, new Box(key)));
  }

  private static int sum(Things things, List<Integer> list) {
    synchronized (things) {
      return list.stream().mapToInt(each -> each).sum();
    }
  }
}
