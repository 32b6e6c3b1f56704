package io.oneheap.systemtests.garbage;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.cluster.Await;
import io.oneheap.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What a node remembers of a collection's last version keeps no element alive. */
class ClearedCollectionsIT {
  private static final int ELEMENTS = 50;

  @RegisterExtension
  final TestCluster cluster =
      new TestCluster(
          spec -> spec.withStripes(1).withSize(1).withArguments(any -> List.of("--capacity=32m")));

  record Parcel(int number, byte[] contents) implements Comparable<Parcel> {
    @Override
    public int compareTo(Parcel other) {
      return Integer.compare(number, other.number);
    }
  }

  /** The program holds on to the collections themselves. */
  private static final List<Collection<Parcel>> KEPT = new ArrayList<>();

  @Test
  void theirElementsAreFreed() {
    cluster
        .node()
        .run(
            heap -> {
              KEPT.add(heap.root("hashed", HashSet::new));
              KEPT.add(heap.root("sorted", TreeSet::new));
              KEPT.add(heap.root("queued", PriorityQueue::new));
              KEPT.forEach(ClearedCollectionsIT::fill);
              KEPT.forEach(ClearedCollectionsIT::clear);
            });
    Await.within(Duration.ofMinutes(2), () -> freed() >= 3 * 2 * ELEMENTS);
    assertThat(freed()).isGreaterThanOrEqualTo(3 * 2 * ELEMENTS);
  }

  private long freed() {
    return cluster.sum(status -> status.counters().freedObjects());
  }

  private static void fill(Collection<Parcel> parcels) {
    synchronized (parcels) {
      for (int number = 0; number < ELEMENTS; number++) {
        parcels.add(new Parcel(number, new byte[150_000]));
      }
      if (parcels instanceof PriorityQueue<Parcel> queue) {
        queue.add(queue.remove());
      }
    }
  }

  private static void clear(Collection<Parcel> parcels) {
    synchronized (parcels) {
      parcels.clear();
    }
  }
}
