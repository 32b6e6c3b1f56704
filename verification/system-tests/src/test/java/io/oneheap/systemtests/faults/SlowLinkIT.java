package io.oneheap.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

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

class SlowLinkIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  /** Its one frame takes longer than a lease, and than either side would wait in silence. */
  private static final int BYTES = 200_000;

  @Test
  void anObjectThatTakesSecondsToCrossALinkArrivesEitherWay() throws IOException {
    try (SlowLinks links = new SlowLinks()) {
      TestNode slow = nodeBehind(links);
      TestNode quick = cluster.node();

      quick.run(heap -> heap.root("down", () -> "d".repeat(BYTES)));
      assertThat(slow.<Integer>call(heap -> heap.root("down", () -> "").length())).isEqualTo(BYTES);
      slow.run(heap -> heap.root("up", () -> "u".repeat(BYTES)));
      assertThat(quick.<Integer>call(heap -> heap.root("up", () -> "").length())).isEqualTo(BYTES);
    }
  }

  @Test
  void aCheckInThatTakesSecondsToSendIsWelcomed() throws IOException {
    try (SlowLinks links = new SlowLinks()) {
      TestNode slow = nodeBehind(links);
      slow.run(heap -> heap.root("parcel", () -> new String[1]));
      long before = slow.call(heap -> heap.statistics().batches());
      Pending<Void> release =
          slow.start(
              heap -> {
                String[] parcel = heap.root("parcel", () -> new String[1]);
                synchronized (parcel) {
                  parcel[0] = "u".repeat(BYTES);
                }
              });
      Await.within(
          Duration.ofMinutes(1), () -> slow.call(heap -> heap.statistics().batches() > before));
      cluster.servers().active().kill();

      release.get();
      assertThat(cluster.node().<String>call(heap -> heap.root("parcel", () -> new String[1])[0]))
          .hasSize(BYTES);
    }
  }

  private TestNode nodeBehind(SlowLinks links) throws IOException {
    List<String> addresses = new ArrayList<>();
    for (LocalServer server : cluster.servers().servers()) {
      addresses.add(links.open(server.address()));
    }
    String woven = getClass().getPackageName();
    return cluster.node(new NodeSpec(TestCluster.jvm(), woven, String.join(",", addresses)));
  }
}
