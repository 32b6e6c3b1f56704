package shop;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.oneheap.junit.HeapCluster;
import io.oneheap.junit.TestNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class SeatsTest {
  @RegisterExtension final HeapCluster cluster = new HeapCluster("shop");

  @Test
  void aSeatStaysTakenThroughCrashes() {
    TestNode first = cluster.node();
    first.run(heap -> assertEquals(1, Seats.in(heap).take()));

    first.process().kill();
    cluster.servers().active().kill();

    int seat = cluster.node().call(heap -> Seats.in(heap).take());
    assertEquals(2, seat);
  }
}
