package io.oneheap.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.cluster.Await;
import io.oneheap.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A put is interrupted while it makes the addition that its block had put off. */
class InterruptedPutIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  static final class Cart {
    final AtomicLong total = new AtomicLong();
    final BlockingQueue<Integer> orders = new ArrayBlockingQueue<>(10);
    int items;

    boolean orderIsInterrupted() {
      try {
        synchronized (this) {
          items++;
          total.incrementAndGet();
          orders.put(1);
        }
        return Thread.interrupted();
      } catch (InterruptedException e) {
        return true;
      }
    }
  }

  @Test
  void theAdditionIsSaved_andTheNodeGoesOn() {
    cluster
        .node()
        .run(
            heap -> {
              Cart cart = heap.root("cart", Cart::new);
              FutureTask<Boolean> order =
                  new FutureTask<>(
                      () -> {
                        Cue.await("kept");
                        return cart.orderIsInterrupted();
                      });
              Thread buyer = new Thread(order);
              buyer.start();
              Runnable keepTotal =
                  () -> {
                    cart.total.addAndGet(10);
                    Cue.give("kept");
                    assertThat(Await.within(Duration.ofMinutes(1), () -> waitsToAdd(buyer)))
                        .isTrue();
                    buyer.interrupt();
                    assertThat(Await.within(Duration.ofMinutes(1), () -> !buyer.isInterrupted()))
                        .isTrue();
                  };
              heap.atomically(List.of(heap.root("other", Object::new)), keepTotal);

              assertThat(order.get()).isTrue();
              assertThat(cart.total).hasValue(11);
              assertThat(cart.items).isOne();
            });
  }

  private static boolean waitsToAdd(Thread thread) {
    return Arrays.toString(thread.getStackTrace()).contains("Additions.make")
        && thread.getState() != Thread.State.RUNNABLE;
  }
}
