package io.oneheap.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.cluster.Await;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class StripeDownIT {
  @RegisterExtension
  static final TestCluster cluster = new TestCluster(spec -> spec.withStripes(2).withSize(1));

  /** Enough that each stripe has one. */
  private static final int SHELVES = 8;

  private static List<Shelf> shelves = List.of();

  static final class Shelf {
    Object item = "";
  }

  @Test
  void aNodeMakesItsFirstObjectsOnOneStripeWhileTheOtherIsDown() {
    List<TestNode> nodes = cluster.nodes(2);
    for (TestNode node : nodes) {
      node.run(
          heap ->
              shelves =
                  IntStream.range(0, SHELVES)
                      .mapToObj(i -> heap.<Shelf>root("shelf " + i, Shelf::new))
                      .toList());
    }
    cluster.servers().server(0).kill();

    List<Pending<Void>> stores =
        IntStream.range(0, SHELVES).mapToObj(i -> nodes.get(1).start(heap -> fill(i))).toList();

    Await.within(Duration.ofMinutes(1), () -> stores.stream().anyMatch(Pending::isDone));
    assertThat(stores).anyMatch(Pending::isDone).anyMatch(store -> !store.isDone());
    stores.stream().filter(Pending::isDone).forEach(Pending::get);
    cluster.servers().startAll();
    stores.forEach(Pending::get);
  }

  private static void fill(int number) {
    Shelf shelf = shelves.get(number);
    synchronized (shelf) {
      shelf.item = new Shelf();
    }
  }
}
