package io.oneheap.systemtests.objects;

import static io.oneheap.systemtests.objects.Turns.LIMIT;
import static io.oneheap.systemtests.objects.Turns.named;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.HeapException;
import io.oneheap.UnshareableException;
import io.oneheap.cluster.Await;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What a named monitor does when its shared lock does not come. */
class MonitorLimitsIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  private static Office office;
  private static AtomicInteger sold;

  static final class Office {
    private int visits;

    synchronized int call(IntSupplier work) {
      return work.getAsInt();
    }

    synchronized int countVisit() {
      return ++visits;
    }

    synchronized int callUnder(Object inner, IntSupplier work) {
      synchronized (inner) {
        return work.getAsInt();
      }
    }
  }

  @Test
  void localCallsReturnInAnOutage_thoughEarlierOnesUsedSharedData() {
    TestNode node = cluster.node("-Doneheap.timeout=3s");
    node.run(
        heap -> {
          office = named("office", new Office());
          sold = heap.root("sold", AtomicInteger::new);
          for (int sale = 0; sale < 10; sale++) {
            office.call(sold::incrementAndGet);
          }
        });
    cluster.servers().close();
    node.run(
        heap -> {
          assertThatThrownBy(() -> office.call(sold::incrementAndGet))
              .isInstanceOf(HeapException.class);
          assertThat(office.countVisit()).isEqualTo(1);
          assertThat(office.call(() -> 7)).isEqualTo(7);
        });
  }

  /** The code does not show the use, so the first one comes inside the inner lock. */
  @Test
  void aWaitInsideAnotherLockThatHoldsUpAThreadEnds() {
    TestNode holder = cluster.node();
    TestNode late = cluster.node("-Doneheap.timeout=3s");
    Pending<Void> holding =
        holder.start(
            heap -> {
              AtomicInteger step = heap.root("step", AtomicInteger::new);
              synchronized (named("office", new Office())) {
                step.set(1);
                assertThat(Await.within(LIMIT, () -> step.get() == 2)).isTrue();
              }
            });
    late.run(
        heap -> {
          AtomicInteger step = heap.root("step", AtomicInteger::new);
          assertThat(Await.within(LIMIT, () -> step.get() == 1)).isTrue();
          Object inner = new Object();
          CountDownLatch isInside = new CountDownLatch(1);
          FutureTask<Boolean> heldUp =
              MonitorsIT.inThread(
                  () -> {
                    isInside.await();
                    synchronized (inner) {
                      return step.compareAndSet(1, 2);
                    }
                  });
          IntSupplier use =
              () -> {
                isInside.countDown();
                return step.get();
              };
          assertThatThrownBy(() -> named("office", new Office()).callUnder(inner, use))
              .isInstanceOf(UnshareableException.class)
              .hasMessageContaining("heap.lock(name)");
          assertThat(heldUp.get()).isTrue();
        });
    holding.get();
  }
}
