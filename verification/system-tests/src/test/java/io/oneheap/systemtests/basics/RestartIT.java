package io.oneheap.systemtests.basics;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Heap;
import io.oneheap.cluster.Await;
import io.oneheap.cluster.LocalServer;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class RestartIT {
  /** On the writer's node: how many entries it has been told are saved. */
  private static final AtomicInteger acknowledged = new AtomicInteger();

  @RegisterExtension final TestCluster cluster = new TestCluster();

  static final class Entry {
    String text = "new";
  }

  @Test
  void allAcknowledgedDataIsThereAfterEveryServerIsKilledInMidWriteAndRestarted() {
    TestNode writer = cluster.node();
    writer.start(heap -> write(heap, Integer.MAX_VALUE));
    assertThat(Await.within(Duration.ofMinutes(2), () -> acknowledgedOn(writer) >= 500)).isTrue();

    // Frozen first, so that no two of them carry on while the third is being killed.
    cluster.servers().servers().forEach(LocalServer::freeze);
    cluster.servers().killAll();
    int count = acknowledgedOn(writer);
    writer.process().kill(); // So that nothing can come back from its cache or be resent.
    cluster.servers().startAll();
    cluster.servers().awaitServing();

    cluster.node().run(heap -> check(heap, count));
  }

  @Test
  void wipedServerRecoversTheHeapInsteadOfCreatingOne() {
    TestNode writer = cluster.node();
    writer.run(heap -> write(heap, 100));
    writer.process().stop();

    for (LocalServer server : cluster.servers().servers()) {
      server.wipe();
      server.start();
      cluster.servers().awaitServing();
    }

    cluster.node().run(heap -> check(heap, 100));
  }

  private static int acknowledgedOn(TestNode node) {
    return node.call(heap -> acknowledged.get());
  }

  private static Map<Integer, Entry> entries(Heap heap) {
    return heap.root("entries", ConcurrentHashMap::new);
  }

  private static void write(Heap heap, int count) {
    for (int key = 0; key < count; key++) {
      Entry entry = entries(heap).computeIfAbsent(key, unused -> new Entry());
      synchronized (entry) {
        entry.text = "entry " + key;
      }
      acknowledged.incrementAndGet();
    }
  }

  private static void check(Heap heap, int count) {
    for (int key = 0; key < count; key++) {
      assertThat(entries(heap).get(key).text).isEqualTo("entry " + key);
    }
  }
}
