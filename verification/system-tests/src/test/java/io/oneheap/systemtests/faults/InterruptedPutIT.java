package io.oneheap.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.oneheap.FrameworkHooks;
import io.oneheap.Heap;
import io.oneheap.HeapException;
import io.oneheap.cluster.Await;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Vector;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** An interrupt ends a call on a queue, and is no failure of anything else. */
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
  void anAdditionThatThePutWasMakingIsSaved_andTheNodeGoesOn() {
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
                    assertThat(
                            Await.within(
                                Duration.ofMinutes(1), () -> waitsIn(buyer, "Additions.make")))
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

  record FailedReleases(List<HeapException> all) implements FrameworkHooks.Releases {
    @Override
    public void entering() {}

    @Override
    public void publishing() {}

    @Override
    public void failed(HeapException cause) {
      all.add(cause);
    }

    @Override
    public void left(boolean hadFailed) {}
  }

  @Test
  void aPutThatFindsNoRoomBehindAnUnsavedOneTellsNoFrameworkOfAFailure() {
    TestNode node = cluster.node("-Doneheap.timeout=120s");
    node.run(
        heap -> {
          single(heap).add(0);
          single(heap).remove();
        });
    var filler =
        node.start(
            heap -> {
              BlockingQueue<Integer> queue = single(heap);
              Cue.give("ready");
              Cue.await("frozen");
              FailedReleases failures = new FailedReleases(new Vector<>());
              ((FrameworkHooks) heap).listen(failures);
              long batches = heap.statistics().batches();
              new Thread(() -> queue.add(1)).start();
              Await.within(Duration.ofSeconds(5), () -> heap.statistics().batches() > batches);
              FutureTask<Throwable> put =
                  new FutureTask<>(() -> catchThrowable(() -> queue.put(2)));
              Thread putter = new Thread(put);
              putter.start();
              Await.within(Duration.ofSeconds(5), () -> waitsIn(putter, "Hold.close"));
              putter.interrupt();

              assertThat(put.get()).isInstanceOf(InterruptedException.class);
              assertThat(failures.all()).isEmpty();
            });
    Cue.awaitFrom(node, filler, "ready");
    var active = cluster.servers().active();
    cluster.servers().servers().stream()
        .filter(each -> !each.equals(active))
        .forEach(each -> each.freeze());
    try {
      node.run(heap -> Cue.give("frozen"));
      filler.get();
    } finally {
      cluster.servers().servers().forEach(each -> each.thaw());
    }
  }

  private static BlockingQueue<Integer> single(Heap heap) {
    return heap.root("single", () -> new ArrayBlockingQueue<>(1));
  }

  private static boolean waitsIn(Thread thread, String method) {
    return Arrays.toString(thread.getStackTrace()).contains(method)
        && thread.getState() != Thread.State.RUNNABLE;
  }
}
