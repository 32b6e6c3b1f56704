package io.oneheap.systemtests.basics;

import static org.assertj.core.api.Assertions.assertThat;

import com.larkspur.BookingService;
import com.larkspur.Page;
import com.larkspur.Seat;
import com.larkspur.Session;
import io.oneheap.Heap;
import io.oneheap.NodeStatistics;
import io.oneheap.cluster.NodeProcess;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.Serializable;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class SharingIT {
  private static final int NODES = 8;
  private static final int INCREMENTS = 250;
  private static final int SESSION_BYTES = 10_000;

  @RegisterExtension static final TestCluster cluster = new TestCluster();

  static final class Counter {
    int arrived;
    long value;
  }

  @Test
  void eightNodesIncrementingUnderOneLockLoseNothing() {
    List<TestNode> nodes = cluster.nodes(NODES);
    List<Pending<List<Long>>> runs =
        nodes.stream().map(node -> node.submit(SharingIT::incrementWithTheOthers)).toList();

    List<Long> seen = runs.stream().flatMap(run -> run.get().stream()).sorted().toList();
    assertThat(seen).isEqualTo(LongStream.rangeClosed(1, NODES * INCREMENTS).boxed().toList());
    NodeProcess.stopAll(nodes.stream().map(TestNode::process).toList());
    long saved = cluster.node().call(heap -> heap.root("counter", Counter::new).value);
    assertThat(saved).isEqualTo(NODES * INCREMENTS);
  }

  private static List<Long> incrementWithTheOthers(Heap heap) throws InterruptedException {
    Counter counter = heap.root("counter", Counter::new);
    synchronized (counter) {
      counter.arrived++;
    }
    while (counter.arrived < NODES) {
      Thread.sleep(1);
    }
    List<Long> seen = new ArrayList<>();
    for (int i = 0; i < INCREMENTS; i++) {
      synchronized (counter) {
        seen.add(++counter.value);
      }
    }
    return seen;
  }

  @Test
  void threeChangedFieldsOfA10KbSessionSendAtMost100Bytes() {
    long sent =
        cluster
            .node()
            .call(
                heap -> {
                  BookingService service = withCachedSession(heap, 1);
                  long before = heap.statistics().bytesSent();
                  service.advance(1, 5, new Size());
                  return heap.statistics().bytesSent() - before;
                });
    assertThat(sent).isBetween(1L, 100L);

    Size elsewhere = cluster.node().call(heap -> view(heap, 1));
    assertThat(elsewhere.step).isEqualTo(5);
    assertThat(elsewhere.bytes).isGreaterThan(SESSION_BYTES);
  }

  @Test
  void takingACachedLockToReadSendsNothing() {
    cluster
        .node()
        .run(
            heap -> {
              BookingService service = withCachedSession(heap, 2);
              NodeStatistics before = heap.statistics();
              for (int i = 0; i < 1000; i++) {
                service.view(2, new Size());
              }
              NodeStatistics after = heap.statistics();
              assertThat(after.acquisitions() - before.acquisitions()).isEqualTo(1000);
              assertThat(after.bytesSent()).isEqualTo(before.bytesSent());
            });
  }

  private static BookingService withCachedSession(Heap heap, int id) throws Exception {
    Session session = new Session();
    fill(session);
    BookingService service = new BookingService(heap);
    service.open(id, session);
    service.advance(id, 1, new Size());
    return service;
  }

  private static Size view(Heap heap, int id) {
    Size size = new Size();
    new BookingService(heap).view(id, size);
    return size;
  }

  private static void fill(Object part) throws IllegalAccessException {
    for (Field field : part.getClass().getFields()) {
      if (field.getType() == String.class) {
        field.set(part, field.getName().repeat(40).substring(0, 40));
      } else if (field.getType().getPackageName().equals("com.larkspur")) {
        fill(field.get(part));
      }
    }
  }

  /** Measures the data that it is shown. */
  private static final class Size implements Page, Serializable {
    private static final long serialVersionUID = 1;

    long step;
    int bytes;

    @Override
    public void showProgress(long revision, long lastSeenMillis, long step) {
      this.step = step;
    }

    @Override
    public void showInCart(Seat seat) {}

    @Override
    public void show(String label, String text) {
      bytes += text.length();
    }

    @Override
    public void show(String label, long number) {
      bytes += Long.BYTES;
    }
  }
}
