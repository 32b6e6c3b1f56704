package io.oneheap.systemtests.basics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.Heap;
import io.oneheap.HeapUnavailableException;
import io.oneheap.cluster.ClusterSpec;
import io.oneheap.cluster.LocalCluster;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.nio.file.Path;
import java.time.DayOfWeek;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Objects outlive the processes that made them, but not their heap. */
class OutlivingIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  static final class Link {
    final String ballast = "x".repeat(2000);
    Link next;
    int value;
  }

  record Trip(DayOfWeek day, Link link) {}

  static final class Timetable {
    final Link first = new Link();
    final List<Map<Object, Integer>> maps = List.of(new HashMap<>(), new ConcurrentHashMap<>());

    Timetable() {
      first.next = new Link();
      first.next.next = new Link();
      first.next.next.next = new Link();
      maps.forEach(map -> keys().forEach(key -> map.put(key, map.size())));
    }

    static Timetable of(Heap heap) {
      return heap.root("timetable", Timetable::new);
    }

    Link deepest() {
      return first.next.next.next;
    }

    /** Each has another {@code hashCode()} in every JVM. */
    List<Object> keys() {
      return List.of(DayOfWeek.MONDAY, first, new Trip(DayOfWeek.FRIDAY, first));
    }
  }

  @Test
  void aDeepFieldAndKeysWithIdentityHashesOutliveEveryProcess() {
    TestNode writer = cluster.node();
    long sentBytes =
        writer.call(
            heap -> {
              Timetable timetable = Timetable.of(heap);
              long before;
              synchronized (timetable) {
                timetable.deepest().value = 7;
                before = heap.statistics().bytesSent();
              }
              return heap.statistics().bytesSent() - before;
            });
    assertThat(sentBytes).isBetween(1L, 100L);
    writer.process().kill();
    cluster.servers().killAll();
    cluster.servers().startAll();
    cluster.servers().awaitServing();

    cluster
        .node()
        .run(
            heap -> {
              Timetable timetable = Timetable.of(heap);
              assertThat(timetable.deepest().value).isEqualTo(7);
              for (Map<Object, Integer> map : timetable.maps) {
                assertThat(timetable.keys().stream().map(map::get)).containsExactly(0, 1, 2);
              }
            });
  }

  @Test
  void aNodeCannotTakeItsObjectsToAnotherHeapAtTheSameAddresses(@TempDir Path directory) {
    TestNode node = cluster.node("-Doneheap.timeout=2s");
    node.run(Timetable::of);
    cluster.servers().killAll();
    int port = cluster.servers().server(0).address().port();
    int stripes = cluster.servers().stripes();
    ClusterSpec spec =
        ClusterSpec.defaults().withJvm(TestCluster.jvm()).withStripes(stripes).withPort(port);

    try (LocalCluster other = LocalCluster.start(directory, spec)) {
      assertThatThrownBy(() -> node.run(heap -> heap.root("moved", () -> Timetable.of(heap))))
          .isInstanceOf(HeapUnavailableException.class)
          .hasMessageContainingAll("another heap", "restarted");
      assertThat(other.active().awaitStatus().contents().objects()).isZero();
    }
  }
}
