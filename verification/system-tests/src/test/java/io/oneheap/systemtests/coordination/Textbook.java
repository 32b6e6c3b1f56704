package io.oneheap.systemtests.coordination;

import static io.oneheap.systemtests.coordination.Scene.inThread;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.systemtests.coordination.Scene.Started;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/**
 * Classic concurrent programs in plain Java. Each result is the same under every interleaving, and
 * comes out wrong, or never, if exclusion fails or a wake-up is lost.
 */
final class Textbook {
  static final int WORKERS = 4;
  static final int ROUNDS = 40;

  private final List<Program> programs =
      List.of(new Buffer(), new Bank(), new Table(), new Cache(), new Pipeline());

  /** Opens when the first worker has done a quarter of its rounds. */
  final CountDownLatch underWay = new CountDownLatch(1);

  private interface Program {
    void step(int worker, int round) throws InterruptedException;

    Object result();
  }

  /** Runs these workers of every program, each in a thread. */
  void run(int... workers) throws Exception {
    List<Started<Integer>> threads = new ArrayList<>();
    for (Program program : programs) {
      for (int worker : workers) {
        threads.add(
            inThread(
                () -> {
                  for (int round = 0; round < ROUNDS; round++) {
                    program.step(worker, round);
                    if (round == ROUNDS / 4) {
                      underWay.countDown();
                    }
                  }
                  return worker;
                }));
      }
    }
    for (Started<Integer> thread : threads) {
      thread.get();
    }
  }

  String results() {
    return programs.stream().map(Program::result).toList().toString();
  }

  private static final class Buffer implements Program {
    private final int[] items = new int[2];
    private int first;
    private int size;
    private long sum;

    @Override
    public synchronized void step(int worker, int round) throws InterruptedException {
      boolean produces = worker < WORKERS / 2;
      while (size == (produces ? items.length : 0)) {
        wait();
      }
      if (produces) {
        items[(first + size++) % items.length] = worker * ROUNDS + round;
      } else {
        sum += (long) items[first] * items[first];
        first = (first + 1) % items.length;
        size--;
      }
      notifyAll();
    }

    @Override
    public synchronized Object result() {
      return sum;
    }
  }

  private static final class Bank implements Program {
    private final Lock[] locks = {new ReentrantLock(), new ReentrantLock(), new ReentrantLock()};
    private final long[] balances = new long[locks.length];

    @Override
    public void step(int worker, int round) {
      int from = (worker + round) % locks.length;
      int to = (from + 1 + round % 2) % locks.length;
      locks[Math.min(from, to)].lock();
      try {
        locks[Math.max(from, to)].lock();
        try {
          balances[from] -= round;
          balances[to] += round;
        } finally {
          locks[Math.max(from, to)].unlock();
        }
      } finally {
        locks[Math.min(from, to)].unlock();
      }
    }

    @Override
    public Object result() {
      return Arrays.toString(balances);
    }
  }

  private static final class Table implements Program {
    private final Lock lock = new ReentrantLock();
    private final Condition forkFree = lock.newCondition();
    private final boolean[] eating = new boolean[WORKERS];
    private int meals;
    private int clashes;

    @Override
    public void step(int worker, int round) throws InterruptedException {
      lock.lock();
      try {
        while (hasEatingNeighbour(worker)) {
          forkFree.await();
        }
        eating[worker] = true;
      } finally {
        lock.unlock();
      }
      lock.lock();
      try {
        clashes += hasEatingNeighbour(worker) ? 1 : 0;
        eating[worker] = false;
        meals++;
        forkFree.signalAll();
      } finally {
        lock.unlock();
      }
    }

    private boolean hasEatingNeighbour(int seat) {
      return eating[(seat + 1) % WORKERS] || eating[(seat + WORKERS - 1) % WORKERS];
    }

    @Override
    public Object result() {
      return List.of(meals, clashes);
    }
  }

  private static final class Cache implements Program {
    private final ReentrantReadWriteLock both = new ReentrantReadWriteLock();
    private final Lock read = both.readLock();
    private final Lock write = both.writeLock();
    private final Map<Integer, Integer> squares = new HashMap<>();
    private int loads;

    @Override
    public void step(int worker, int round) {
      read.lock();
      if (!squares.containsKey(round)) {
        read.unlock();
        write.lock();
        try {
          if (!squares.containsKey(round)) {
            squares.put(round, round * round);
            loads++;
          }
          read.lock();
        } finally {
          write.unlock();
        }
      }
      try {
        assertThat(squares.get(round)).isEqualTo(round * round);
      } finally {
        read.unlock();
      }
    }

    @Override
    public Object result() {
      return List.of(loads, new TreeMap<>(squares));
    }
  }

  /** Every item is taken exactly once, and every increment counts once. */
  private static final class Pipeline implements Program {
    private final BlockingQueue<Integer> queue = new LinkedBlockingQueue<>(3);
    private final Queue<Integer> taken = new ConcurrentLinkedQueue<>();
    private final Semaphore increments = new Semaphore(0);

    @Override
    public void step(int worker, int round) throws InterruptedException {
      if (worker < WORKERS / 2) {
        queue.put(worker * ROUNDS + round);
      } else {
        taken.add(queue.take());
      }
      increments.release();
    }

    @Override
    public Object result() {
      return List.of(increments.availablePermits(), taken.stream().sorted().toList());
    }
  }
}
