package io.oneheap.systemtests.objects;

import static io.oneheap.systemtests.objects.Turns.LIMIT;
import static io.oneheap.systemtests.objects.Turns.named;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Delegated;
import io.oneheap.cluster.Await;
import io.oneheap.junit.Pending;
import java.io.File;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A delegated method that calls a service's synchronized method. */
class DelegatedServiceIT extends TwoNodes {
  private static Office office;

  static final class Show {
    int sold;
  }

  static final class Office {
    synchronized int sell(Show show) {
      return ++show.sold;
    }

    synchronized int count(Show show) {
      return show.sold;
    }
  }

  static final class Counter {
    int calls;

    @Delegated
    synchronized long visit() {
      calls++;
      return System.nanoTime();
    }
  }

  static final class Till {
    @Delegated
    synchronized int sell(Show show) {
      return office.sell(show);
    }

    @Delegated
    synchronized boolean sellAndStay(Show show, String sold, String counted) {
      office.sell(show);
      return new File(sold).mkdir() && Await.within(LIMIT, new File(counted)::exists);
    }
  }

  @Test
  void itEntersAMonitorThatItsCallersAtomicBodyKeeps() {
    alice.run(
        heap -> {
          office = named("kept", new Office());
          Show show = heap.root("kept show", Show::new);
          Till till = heap.root("kept till", Till::new);
          int sold = heap.atomically(List.of(show), () -> office.sell(show) + till.sell(show));
          assertThat(sold).isEqualTo(1 + 2);
        });
    int counted =
        bob.call(heap -> named("kept", new Office()).count(heap.root("kept show", Show::new)));
    assertThat(counted).isEqualTo(2);
  }

  @Test
  void callsFromTwoNodesLoseNoSale() {
    Stream.of(alice, bob)
        .map(
            node ->
                node.start(
                    heap -> {
                      office = named("busy", new Office());
                      Show show = heap.root("busy show", Show::new);
                      for (int i = 0; i < 100; i++) {
                        heap.root("busy till " + i % 3, Till::new).sell(show);
                        office.sell(show);
                      }
                    }))
        .toList()
        .forEach(Pending::get);
    assertThat(bob.<Integer>call(heap -> office.count(heap.root("busy show", Show::new))))
        .isEqualTo(400);
  }

  @Test
  void aStoredServicesMethodTakesTheLockOfItsName() {
    Turns.Visitor visitor =
        heap -> heap.root("stored counter", () -> named("stored", new Counter()))::visit;
    assertThat(Turns.waits(alice, heap -> named("stored", new Counter()), bob, visitor)).isTrue();
  }

  /** Alice stays until Bob has counted, so the outcome rests on no timing. */
  @Test
  void theMonitorsNextHolderSeesItsWrites(@TempDir File directory) {
    File sold = new File(directory, "sold");
    File counted = new File(directory, "counted");
    Pending<Void> selling =
        alice.start(
            heap -> {
              office = named("early", new Office());
              Show show = heap.root("early show", Show::new);
              heap.root("early till", Till::new).sellAndStay(show, sold + "", counted + "");
            });
    int count =
        bob.call(
            heap -> {
              assertThat(Await.within(LIMIT, sold::exists)).isTrue();
              int seen = named("early", new Office()).count(heap.root("early show", Show::new));
              assertThat(counted.mkdir()).isTrue();
              return seen;
            });
    selling.get();
    assertThat(count).isEqualTo(1);
  }
}
