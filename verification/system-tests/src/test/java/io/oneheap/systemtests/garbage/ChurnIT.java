package io.oneheap.systemtests.garbage;

import static org.assertj.core.api.Assertions.assertThat;

import com.larkspur.Session;
import io.oneheap.BatchRefusedException;
import io.oneheap.Heap;
import io.oneheap.cluster.Await;
import io.oneheap.cluster.LocalServer;
import io.oneheap.junit.TestNode;
import io.oneheap.protocol.operator.ServerStatus;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Booking sessions come and go. For a longer curve, raise {@code -Dchurn.rounds}. */
class ChurnIT {
  private static final int ROUNDS = Integer.getInteger("churn.rounds", 12);
  private static final int SESSIONS_PER_ROUND = 1000;
  private static final long CAPACITY_BYTES = 24 << 20;
  private static final long JAVA_HEAP_BYTES = 96 << 20;

  /** Two snapshots and the log between them. */
  private static final long DISK_BYTES = 256 << 20;

  @RegisterExtension
  final TestCluster cluster =
      new TestCluster(
          spec ->
              spec.withJvm(spec.jvm().plusOptions(Footprints.EXACT))
                  .withArguments(i -> List.of("--capacity=" + CAPACITY_BYTES + "b")));

  @Test
  void aSmallStoreKeepsTakingSessionsInBoundedMemoryAndDisk() throws IOException {
    TestNode opener = cluster.node(Footprints.EXACT);
    TestNode closer = cluster.node(Footprints.EXACT);
    long startNanos = System.nanoTime();
    for (int round = 0; round < ROUNDS; round++) {
      int first = round * SESSIONS_PER_ROUND;
      opener.run(heap -> open(heap, first));
      closer.run(heap -> sessions(heap).forEach((id, session) -> session.revision()));
      closer.run(heap -> sessions(heap).clear());
      if ((round + 1) % Math.max(6, ROUNDS / 12) == 0) {
        LocalServer active = cluster.servers().active();
        ServerStatus status = active.awaitStatus();
        long diskBytes = bytesIn(active.directory());
        List<Long> liveBytes = Footprints.liveBytes(cluster, opener, closer);
        System.out.printf(
            Locale.ROOT,
            "%d s, %d sessions: store %d MiB, disk %d MiB, live MiB of servers and nodes %s, %d grants, %d cycles%n",
            Duration.ofNanos(System.nanoTime() - startNanos).toSeconds(),
            first + SESSIONS_PER_ROUND,
            status.contents().storeBytes() >> 20,
            diskBytes >> 20,
            liveBytes.stream().map(bytes -> bytes >> 20).toList(),
            status.contents().grants(),
            status.counters().garbageCycles());
        assertThat(diskBytes).isLessThan(DISK_BYTES);
        assertThat(liveBytes).allMatch(bytes -> bytes < JAVA_HEAP_BYTES);
      }
    }
    assertThat(cluster.servers().active().awaitStatus().counters().freedObjects()).isPositive();
  }

  /** The sessions can arrive faster than so small a store is collected. It must then recover. */
  private static void open(Heap heap, int first) {
    Map<Integer, Session> fresh = new HashMap<>();
    for (int id = first; id < first + SESSIONS_PER_ROUND; id++) {
      fresh.put(id, new Session());
    }
    assertThat(Await.within(Duration.ofMinutes(2), () -> store(heap, fresh))).isTrue();
  }

  private static boolean store(Heap heap, Map<Integer, Session> fresh) {
    try {
      sessions(heap).putAll(fresh);
      return true;
    } catch (BatchRefusedException e) {
      assertThat(e).hasMessageContaining("store is full");
      return false;
    }
  }

  private static Map<Integer, Session> sessions(Heap heap) {
    return heap.root("sessions", ConcurrentHashMap::new);
  }

  private static long bytesIn(Path directory) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files.mapToLong(file -> file.toFile().length()).sum();
    }
  }
}
