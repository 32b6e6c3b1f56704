package io.oneheap.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Heap;
import io.oneheap.cluster.Await;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.Homes;
import io.oneheap.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A read goes past a writer though another stripe is down. */
class ReadBesideWriterInOutageIT {
  @RegisterExtension final TestCluster cluster = Homes.cluster();

  @Test
  void theReadDoesNotWaitForTheWritersFunction() {
    TestNode node = cluster.node();
    Pending<Void> writer = node.start(heap -> list(heap).removeIf(item -> isGivenLater()));
    Cue.awaitFrom(node, writer, "writing");
    cluster.servers().active(2).kill();

    Pending<Integer> size = node.submit(heap -> list(heap).size());
    assertThat(Await.within(Duration.ofSeconds(5), size::isDone)).isTrue();
  }

  private static boolean isGivenLater() {
    Cue.give("writing");
    return Await.within(Duration.ofMinutes(1), () -> Cue.isGiven("never"));
  }

  private static List<Integer> list(Heap heap) {
    return Homes.on(heap, 0, "list", () -> new CopyOnWriteArrayList<>(List.of(1)));
  }
}
