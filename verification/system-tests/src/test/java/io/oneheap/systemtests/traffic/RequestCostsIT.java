package io.oneheap.systemtests.traffic;

import static org.assertj.core.api.SoftAssertions.assertSoftly;

import com.larkspur.BookingService;
import com.larkspur.Page;
import com.larkspur.Seat;
import com.larkspur.Session;
import io.oneheap.cluster.Await;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.time.Duration;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Bounds what each kind of booking request costs a node. Bytes have about half again as much room
 * as they need, and some more for a tick or a pong. The nodes compile with C1 alone, so no
 * allocation is optimized away.
 */
class RequestCostsIT {
  private static final int REQUESTS = 60;

  /** Six uses make a session's copies long-lived, and decode them. Until then, each costs more. */
  private static final int WARM_UP_ROUNDS = 12;

  /** A node takes reads that are only a few ticks apart for one use. */
  private static final Duration BETWEEN_USES = Duration.ofMillis(150);

  @RegisterExtension static final TestCluster CLUSTER = TestCluster.ofStripes(1);

  private static TestNode measured;
  private static TestNode other;
  private static int nextId = 1;

  /** A request for the session that has an id, and for the train of the same number. */
  enum Kind {
    READ,
    CHANGE,
    SEAT;

    void request(BookingService service, int id) {
      switch (this) {
        case READ -> service.view(id, BlankPage.PAGE);
        case CHANGE -> service.advance(id, 1, BlankPage.PAGE);
        case SEAT -> service.takeSeat(id, 1, new Seat(id, 0), BlankPage.PAGE).orElseThrow();
      }
    }
  }

  @BeforeAll
  static void startNodes() {
    measured = CLUSTER.node();
    other = CLUSTER.node();
  }

  @ParameterizedTest
  @CsvSource({
    // Sleeps, then bytes allocated, sent and received, then locks taken under the mutex.
    "READ,   0,   500,   0,   0, 0",
    "CHANGE, 1,  5200,  70, 100, 0",
    "SEAT,   1, 10000, 250, 100, 0"
  })
  void onTheSessionsOwnNode(
      Kind kind, long sleeps, long allocated, long sent, long received, long engineLocks) {
    int first = openSessionsOn(measured);
    measured.run(heap -> useOften(new BookingService(heap), first));
    assertWithin(
        costOf(kind, first), new RequestCost(sleeps, allocated, sent, received, engineLocks));
  }

  /**
   * The node has neither the session, nor the seat map, nor their entries in the maps. A lock that
   * is asked for with its entry may come just after that, which costs one more sleep.
   */
  @ParameterizedTest
  @CsvSource({
    "READ,   2, 36000, 210, 1750, 1",
    "CHANGE, 3, 45000, 300, 1750, 1",
    "SEAT,   5, 75000, 720, 5500, 2"
  })
  void onAnotherNode(
      Kind kind, long sleeps, long allocated, long sent, long received, long engineLocks) {
    int first = openSessionsOn(other);
    assertWithin(
        costOf(kind, first), new RequestCost(sleeps, allocated, sent, received, engineLocks));
  }

  /** Returns the first of the new ids. */
  private static int openSessionsOn(TestNode node) {
    int first = nextId;
    nextId += REQUESTS;
    node.run(
        heap -> {
          BookingService service = new BookingService(heap);
          for (int id = first; id < first + REQUESTS; id++) {
            service.open(id, new Session());
            service.schedule(id, 100);
            Kind.SEAT.request(service, id);
          }
        });
    return first;
  }

  private static void useOften(BookingService service, int first) {
    for (int round = 0; round < WARM_UP_ROUNDS; round++) {
      Await.sleep(BETWEEN_USES);
      for (int id = first; id < first + REQUESTS; id++) {
        Kind.READ.request(service, id);
      }
    }
  }

  private static RequestCost costOf(Kind kind, int first) {
    return measured.call(
        heap -> {
          BookingService service = new BookingService(heap);
          return RequestCost.ofTypical(heap, REQUESTS, i -> kind.request(service, first + i));
        });
  }

  private static void assertWithin(RequestCost cost, RequestCost limit) {
    System.out.println(cost);
    assertSoftly(
        all -> {
          all.assertThat(cost.sleeps()).as("sleeps").isLessThanOrEqualTo(limit.sleeps());
          all.assertThat(cost.allocatedBytes())
              .as("bytes allocated")
              .isLessThanOrEqualTo(limit.allocatedBytes());
          all.assertThat(cost.bytesSent()).as("bytes sent").isLessThanOrEqualTo(limit.bytesSent());
          all.assertThat(cost.bytesReceived())
              .as("bytes received")
              .isLessThanOrEqualTo(limit.bytesReceived());
          all.assertThat(cost.engineLocks())
              .as("locks under the mutex")
              .isLessThanOrEqualTo(limit.engineLocks());
        });
  }

  private enum BlankPage implements Page {
    PAGE;

    @Override
    public void showProgress(long revision, long lastSeenMillis, long step) {}

    @Override
    public void showInCart(Seat seat) {}

    @Override
    public void show(String label, String text) {}

    @Override
    public void show(String label, long number) {}
  }
}
