package check;

import static check.Kit.Body;
import static check.Kit.expect;
import static check.Kit.outcome;
import static check.Kit.root;
import static check.Kit.say;
import static check.Kit.start;

import io.oneheap.HeapException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/** The program that {@code run} starts. */
public class Handover {
  static class Order {
    String status = "new";
  }

  /** One use of an unshared synchronizer. */
  record Way(Body tell, Body listen) {}

  static volatile boolean flag;

  static Way condition() {
    Lock lock = new ReentrantLock();
    Condition changed = lock.newCondition();
    boolean[] told = {false};
    return new Way(
        () -> {
          lock.lock();
          try {
            told[0] = true;
            changed.signalAll();
          } finally {
            lock.unlock();
          }
        },
        () -> {
          lock.lock();
          try {
            while (!told[0]) {
              changed.await();
            }
          } finally {
            lock.unlock();
          }
        });
  }

  static Way way(String name) {
    switch (name) {
      case "CountDownLatch":
        {
          CountDownLatch latch = new CountDownLatch(1);
          return new Way(latch::countDown, () -> latch.await());
        }
      case "CompletableFuture.complete":
        {
          CompletableFuture<String> future = new CompletableFuture<>();
          return new Way(() -> future.complete("paid"), () -> future.get());
        }
      case "Semaphore":
        {
          Semaphore permits = new Semaphore(0);
          return new Way(permits::release, () -> permits.acquire());
        }
      case "CyclicBarrier":
        {
          CyclicBarrier barrier = new CyclicBarrier(2);
          return new Way(() -> barrier.await(), () -> barrier.await());
        }
      case "Condition":
        {
          return condition();
        }
      case "monitor":
        {
          boolean[] told = {false};
          return new Way(
              () -> {
                synchronized (told) {
                  told[0] = true;
                }
              },
              () -> {
                for (boolean seen = false; !seen; Thread.yield()) {
                  synchronized (told) {
                    seen = told[0];
                  }
                }
              });
        }
      default:
        flag = false;
        return new Way(
            () -> flag = true,
            () -> {
              while (!flag) {
                Thread.onSpinWait();
              }
            });
    }
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          for (String name :
              new String[] {
                "CountDownLatch",
                "CompletableFuture.complete",
                "Semaphore",
                "CyclicBarrier",
                "Condition",
                "monitor",
                "volatile"
              }) {
            int stale = 0;
            for (int round = 0; round < 20; round++) {
              Order order = root(name + round, Order::new);
              Way way = way(name);
              Future<?> waiter =
                  start(
                      () -> {
                        way.listen().run();
                        return order.status;
                      });
              Thread.sleep(20);
              try {
                synchronized (order) {
                  order.status = "paid";
                  way.tell().run();
                }
              } catch (HeapException told) {
                continue;
              }
              Object seen = outcome(10, waiter);
              stale += "paid".equals(seen) || seen instanceof HeapException ? 0 : 1;
            }
            say(name + ": " + stale + " of 20 read the old status");
            expect("a write is seen after " + name, stale == 0);
          }
        });
  }
}
