package io.oneheap.systemtests.tasks;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Heap;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.util.List;
import java.util.Vector;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.Exchanger;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Phaser;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A thread is told of a write from inside the writer's block. */
class SignalsIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster();
  private static TestNode node;

  static final class Order {
    String status = "new";
  }

  interface Step {
    void run() throws Exception;
  }

  record Signal(Step tell, Step listen) {}

  @BeforeAll
  static void startNode() {
    node = cluster.node();
  }

  static List<String> kinds() {
    return List.of(
        "latch", "subclass", "semaphore", "future", "barrier", "phaser", "exchanger", "condition");
  }

  @ParameterizedTest
  @MethodSource("kinds")
  void itWaitsUntilThatWriteIsSaved(String kind) {
    node.run(heap -> assertThat(tell(heap, kind, false)).isEqualTo("paid"));
  }

  @Test
  void itThrowsIfTheWriterWaitsForIt() {
    node.run(
        heap -> ToldReader.assertEachReaderThrows(kinds(), kind -> () -> tell(heap, kind, true)));
  }

  private static String tell(Heap heap, String kind, boolean writerAwaitsTheRead) throws Exception {
    Order order = heap.root(kind + writerAwaitsTheRead, Order::new);
    Signal signal = signal(kind);
    CountDownLatch waiting = new CountDownLatch(1);
    List<Boolean> told = new Vector<>();
    FutureTask<String> reader =
        new FutureTask<>(
            () -> {
              waiting.countDown();
              signal.listen.run();
              told.add(true);
              return order.status;
            });
    Thread thread = new Thread(reader);
    thread.start();
    waiting.await();
    while (kind.equals("condition") && thread.getState() != Thread.State.WAITING) {
      Thread.onSpinWait();
    }
    synchronized (order) {
      order.status = "paid";
      signal.tell.run();
      if (writerAwaitsTheRead) {
        reader.get();
      }
      while (told.isEmpty() || thread.getState() == Thread.State.RUNNABLE) {
        Thread.yield();
      }
    }
    return reader.get();
  }

  private static Signal signal(String kind) {
    CountDownLatch latch = new CountDownLatch(1);
    var gate = new CountDownLatch(1) {};
    Semaphore permits = new Semaphore(0);
    CompletableFuture<String> future = new CompletableFuture<>();
    CyclicBarrier barrier = new CyclicBarrier(2);
    Phaser phaser = new Phaser(1);
    Exchanger<String> exchanger = new Exchanger<>();
    return switch (kind) {
      case "latch" -> new Signal(latch::countDown, () -> latch.await());
      case "subclass" -> new Signal(() -> gate.countDown(), () -> gate.await(1, TimeUnit.HOURS));
      case "semaphore" -> new Signal(permits::release, () -> permits.acquire());
      case "future" -> new Signal(() -> future.complete(""), () -> future.get());
      case "barrier" -> new Signal(() -> barrier.await(), () -> barrier.await());
      case "phaser" -> new Signal(() -> phaser.arrive(), () -> phaser.awaitAdvance(0));
      case "exchanger" -> new Signal(() -> exchanger.exchange(""), () -> exchanger.exchange(""));
      default -> condition();
    };
  }

  private static Signal condition() {
    ReentrantLock lock = new ReentrantLock();
    Condition changed = lock.newCondition();
    boolean[] told = {false};
    Step tell =
        () -> {
          told[0] = true;
          changed.signalAll();
        };
    Step listen =
        () -> {
          while (!told[0]) {
            changed.await();
          }
        };
    return new Signal(() -> locked(lock, tell), () -> locked(lock, listen));
  }

  private static void locked(ReentrantLock lock, Step step) throws Exception {
    lock.lock();
    try {
      step.run();
    } finally {
      lock.unlock();
    }
  }
}
