package io.oneheap.systemtests.executor;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Heap;
import io.oneheap.cluster.Await;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ScheduledFuture;
import java.util.function.BooleanSupplier;

/** A shared object on which tasks leave marks, and those tasks. */
final class Board {
  private final List<Integer> marks = new ArrayList<>();
  ScheduledFuture<?> future;

  static Board of(Heap heap, String name) {
    return heap.root(name, Board::new);
  }

  static void until(BooleanSupplier condition) {
    assertThat(Await.within(Duration.ofSeconds(90), condition)).isTrue();
  }

  synchronized int mark(int number) {
    marks.add(number);
    return marks.size();
  }

  synchronized List<Integer> marks() {
    return List.copyOf(marks);
  }

  synchronized void keep(ScheduledFuture<?> scheduled) {
    future = scheduled;
  }

  /** Leaves a mark, and returns how many there are then. */
  record Mark(Board board, int number) implements Callable<Integer> {
    @Override
    public Integer call() {
      return board.mark(number);
    }
  }

  /** Leaves a mark at each run. It throws after leaving the one too many. */
  record Tick(Board board, int most) implements Runnable {
    @Override
    public void run() {
      if (board.mark(0) > most) {
        throw new IllegalStateException("one too many");
      }
    }
  }

  /** Waits at its node's gate, and then leaves a mark. */
  record Gated(Board board, int number) implements Callable<Long> {
    @Override
    public Long call() throws InterruptedException {
      Gate.pass();
      board.mark(number);
      return ProcessHandle.current().pid();
    }
  }

  /** Not shared: each node has its own, which is open until a test closes it. */
  static final class Gate {
    private static volatile CountDownLatch opened = new CountDownLatch(0);
    private static int arrived;
    private static int interrupted;

    private Gate() {}

    static synchronized void close() {
      opened = new CountDownLatch(1);
      arrived = 0;
      interrupted = 0;
    }

    static void open() {
      opened.countDown();
    }

    static synchronized int arrived() {
      return arrived;
    }

    static synchronized int interrupted() {
      return interrupted;
    }

    static void pass() throws InterruptedException {
      synchronized (Gate.class) {
        arrived++;
      }
      try {
        opened.await();
      } catch (InterruptedException e) {
        synchronized (Gate.class) {
          interrupted++;
        }
        throw e;
      }
    }
  }
}
