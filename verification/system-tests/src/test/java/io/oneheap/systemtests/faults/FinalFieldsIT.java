package io.oneheap.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.HeapException;
import io.oneheap.cluster.Await;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** An outdated copy serves its final fields in an outage, but none that may have been set since. */
class FinalFieldsIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  /** On the reader. */
  private static Coach seen;

  static final class Coach {
    final int bikes;
    final int seats;
    final String name;

    Coach(Map<String, Coach> all) throws InterruptedException {
      bikes = 0;
      all.put("first", this);
      Cue.give("shared");
      Cue.await("seen");
      synchronized (this) {
        seats = 48;
        name = "A";
      }
    }
  }

  static final class Van {
    final int bikes;
    int trips;

    Van(int bikes) {
      this.bikes = bikes;
    }

    synchronized void drive() {
      trips++;
    }
  }

  @Test
  void oneThatIsZeroIsReadWhileItsRefetchMeetsSilentServers() {
    TestNode maker = cluster.node();
    TestNode reader = cluster.node();
    maker.run(heap -> heap.root("van", () -> new Van(0)));
    Pending<Integer> bikes =
        reader.submit(
            heap -> {
              Van van = heap.root("van", () -> new Van(1));
              van.drive();
              Cue.give("cached");
              Cue.await("silent");
              return van.bikes;
            });
    Cue.awaitFrom(reader, bikes, "cached");
    maker.run(heap -> heap.root("van", () -> new Van(1)).drive());
    cluster.servers().servers().forEach(server -> server.freeze());
    try {
      reader.run(heap -> Cue.give("silent"));
      assertThat(bikes.get()).isZero();
    } finally {
      cluster.servers().servers().forEach(server -> server.thaw());
    }
  }

  @Test
  void oneThatWasSetAfterItsObjectWasSharedNeverReadsUnset() {
    TestNode maker = cluster.node();
    TestNode reader = cluster.node("-Doneheap.timeout=3s");
    Pending<Void> making = maker.start(heap -> new Coach(heap.root("all", ConcurrentHashMap::new)));
    Cue.awaitFrom(maker, making, "shared");
    reader.run(
        heap -> {
          seen = heap.<Map<String, Coach>>root("all", ConcurrentHashMap::new).get("first");
          assertThat(seen.seats).isZero();
        });
    reader.process().freeze();
    maker.run(heap -> Cue.give("seen"));
    making.get();
    cluster.servers().close();
    Await.sleep(Duration.ofSeconds(4)); // A lease.
    reader.process().thaw();

    reader.run(
        heap -> {
          assertThat(seen.bikes).isZero();
          assertThatThrownBy(() -> assertThat(seen.seats).isEqualTo(48))
              .isInstanceOf(HeapException.class);
          assertThatThrownBy(() -> assertThat(seen.name).isEqualTo("A"))
              .isInstanceOf(HeapException.class);
        });
  }
}
