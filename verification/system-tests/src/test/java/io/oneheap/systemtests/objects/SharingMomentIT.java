package io.oneheap.systemtests.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.UnshareableException;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Threads that only use monitors neither hide a sharing's race nor wait for its servers. */
class SharingMomentIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster(spec -> spec.withSize(1));

  private static final CompletableFuture<Boolean> GO = new CompletableFuture<>();
  private static Thread sharer;

  static class Order {
    final Box catalogue = new Box(Pattern.compile(".*"));
    int paid;
  }

  private static CompletableFuture<Void> onNewThread(Runnable work) {
    return CompletableFuture.runAsync(work, task -> new Thread(task).start());
  }

  @Test
  void theSharerIsToldOfALostWriteWhileAReaderIsInsideAMonitor() {
    CLUSTER
        .node()
        .run(
            heap -> {
              Order order = new Order();
              // This function runs once the order's own fields have been read.
              heap.registerValue(
                  Pattern.class,
                  pattern -> {
                    onNewThread(() -> order.paid = 100).join();
                    return pattern.pattern();
                  },
                  Pattern::compile);
              CompletableFuture<Boolean> inside = new CompletableFuture<>();
              CompletableFuture<Void> reader =
                  onNewThread(
                      () -> {
                        synchronized (order.catalogue) {
                          inside.complete(true);
                          GO.join();
                        }
                      });
              inside.join();
              Box home = heap.root("home", Box::new);
              assertThatThrownBy(() -> home.set(order))
                  .isInstanceOf(UnshareableException.class)
                  .hasMessageContaining("while another was sharing it");
              GO.complete(true);
              reader.join();
            });
  }

  private static void useLocalMonitor() {
    Object local = new Object();
    synchronized (local) {
      assertThat(Thread.holdsLock(local)).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLocalMonitorIsFreeWhileASharerWaitsForItsLease(boolean sharesHeldLock) {
    TestNode node = CLUSTER.node();
    node.run(
        heap -> {
          Box box = heap.root("box", Box::new);
          box.set(List.of(new Object(), new ReentrantLock()));
          Object stored = sharesHeldLock ? heldLock() : new Object();
          useLocalMonitor();
          CompletableFuture<Boolean> inside = new CompletableFuture<>();
          onNewThread(
              () -> {
                synchronized (box) {
                  sharer = Thread.currentThread();
                  inside.complete(true);
                  GO.join();
                  box.value = stored;
                }
              });
          inside.join();
        });
    CLUSTER.servers().killAll();
    try {
      node.run(
          heap -> {
            // A timed call gives up only once the lease is long gone.
            assertThat(heap.lock("any").tryLock(1, TimeUnit.SECONDS)).isFalse();
            GO.complete(true);
            while (!isWaitingToShare()) {
              Thread.sleep(10);
            }
            onNewThread(SharingMomentIT::useLocalMonitor).get(10, TimeUnit.SECONDS);
          });
    } finally {
      CLUSTER.servers().startAll();
      CLUSTER.servers().awaitServing();
    }
  }

  /** Returns a lock that another thread has taken, and will never leave. */
  private static Lock heldLock() {
    Lock lock = new ReentrantLock();
    onNewThread(lock::lock).join();
    return lock;
  }

  private static boolean isWaitingToShare() {
    assertThat(sharer.isAlive()).isTrue();
    return Arrays.toString(sharer.getStackTrace()).contains("InheritedMonitor");
  }
}
