package io.oneheap.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Heap;
import io.oneheap.cluster.Await;
import io.oneheap.cluster.LocalServer;
import io.oneheap.cluster.NodeSpec;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class SlowNodeIT {
  /** With several stripes a node dials the addresses that they give, and passes the slow links. */
  @RegisterExtension final TestCluster cluster = TestCluster.ofStripes(1);

  private static final int WRITES = 1000;
  private static final int TEXT_BYTES = 10_000;

  static final class Notice {
    String text = "";
    int edition;

    static Notice of(Heap heap) {
      return heap.root("notice", Notice::new);
    }
  }

  /**
   * The reader reads nothing from its socket while it is frozen. Neither waiting for it nor
   * queueing for it can go unseen: the first write must return while it is still a member, and the
   * bytes sent to nodes must be a small part of the bytes changed.
   */
  @Test
  void aStalledReaderOfAHotObjectDelaysNoWriterAndIsQueuedNothing() {
    TestNode writer = cluster.node();
    TestNode reader = cluster.node();
    writer.run(heap -> publish(heap, 1));
    assertThat(reader.<Integer>call(heap -> Notice.of(heap).edition)).isEqualTo(1);
    var active = cluster.servers().active();
    long sentBefore = active.awaitStatus().counters().nodeBytesSent();

    reader.process().freeze();
    writer.run(heap -> publish(heap, 1));
    assertThat(active.awaitStatus().contents().nodes()).isEqualTo(2);
    writer.run(heap -> publish(heap, WRITES));
    long sent = active.awaitStatus().counters().nodeBytesSent() - sentBefore;
    reader.process().thaw();

    assertThat(sent).isLessThan(WRITES * TEXT_BYTES / 100);
    assertThat(
            reader.<Boolean>call(
                heap ->
                    Await.within(
                        Duration.ofMinutes(1), () -> Notice.of(heap).edition == WRITES + 2)))
        .isTrue();
  }

  /**
   * The reader keeps its lease, and asks for each edition as soon as it can. Its link would need
   * minutes for them all. So the writer did not wait for it, and nothing was queued for it, if it
   * reaches the last edition having been sent few.
   */
  @Test
  void aSlowButLiveReaderSkipsEditionsInsteadOfHoldingThemUp() throws IOException {
    try (SlowLinks links = new SlowLinks()) {
      List<String> addresses = new ArrayList<>();
      for (LocalServer server : cluster.servers().servers()) {
        addresses.add(links.open(server.address()));
      }
      String woven = getClass().getPackageName();
      TestNode writer = cluster.node();
      TestNode reader =
          cluster.node(new NodeSpec(TestCluster.jvm(), woven, String.join(",", addresses)));
      writer.run(heap -> publish(heap, 1));
      reader.run(heap -> assertThat(Notice.of(heap).edition).isOne());

      Pending<Long> received = reader.submit(heap -> readUntil(heap, WRITES + 1));
      writer.run(heap -> publish(heap, WRITES));

      assertThat(received.get()).isLessThan(WRITES * TEXT_BYTES / 4);
      assertThat(cluster.servers().active().log()).content().doesNotContain("expired", "Disconn");
    }
  }

  private static long readUntil(Heap heap, int lastEdition) {
    Notice notice = Notice.of(heap);
    for (int seen = 0; seen < lastEdition; Await.sleep(Duration.ofMillis(1))) {
      int edition = notice.edition;
      assertThat(edition).isGreaterThanOrEqualTo(seen);
      seen = edition;
    }
    return heap.statistics().bytesReceived();
  }

  private static void publish(Heap heap, int editions) {
    Notice notice = Notice.of(heap);
    for (int i = 0; i < editions; i++) {
      synchronized (notice) {
        notice.text = ++notice.edition + "x".repeat(TEXT_BYTES);
      }
    }
  }
}
