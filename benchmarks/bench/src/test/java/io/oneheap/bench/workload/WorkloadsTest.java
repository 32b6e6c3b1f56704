package io.oneheap.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.larkspur.BookingService;
import com.larkspur.Page;
import com.larkspur.Seat;
import com.larkspur.SeatMap;
import com.larkspur.Session;
import com.larkspur.UnsharedHeap;
import io.oneheap.bench.node.Messages;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the workloads in one JVM, and shows that the audit catches what it claims to. */
class WorkloadsTest {
  private static final Scale SCALE = new Scale(4, 1, 2001, 7, true);
  private static final Seat SEAT = new Seat(3, 4);

  @TempDir Path directory;
  private final BookingService service = new BookingService(new UnsharedHeap());
  private final Desk desk = new HeapDesk(service);
  private final Page page = new SummingPage();
  private Workload workload;
  private Ledger ledger;

  @Test
  void bookingHasTheStatedMixAndNoTrainSellsOut() throws IOException {
    load(Booking.atHome(desk, SCALE));
    Map<RequestClass, Integer> counts = run(400_000);

    Map.of(
            RequestClass.READ, 108_000,
            RequestClass.CHANGE, 216_000,
            RequestClass.SEAT, 36_000,
            RequestClass.AWAY_READ, 12_000,
            RequestClass.AWAY_CHANGE, 24_000,
            RequestClass.AWAY_SEAT, 4_000)
        .forEach((kind, n) -> assertThat(counts.get(kind)).isCloseTo(n, withinPercentage(8)));
    long seatChanges =
        IntStream.range(0, Desk.TRAINS).mapToLong(t -> service.seatMap(t).revision()).sum();
    assertThat(seatChanges)
        .isEqualTo(counts.get(RequestClass.SEAT) + counts.get(RequestClass.AWAY_SEAT));
    assertThat(service.seatMap(0).revision()).isCloseTo(4_700, withinPercentage(8));
    assertThat(audit()).isEmpty();
  }

  @Test
  void norDoesOneSellOutToManyThreads() throws IOException {
    load(Booking.atHome(desk, new Scale(1, 12_800, 20_000, 7, true)));
    for (int thread = 0; thread < 12_800; thread++) {
      Workload.Client client = workload.client(post(0), thread, new SplittableRandom(thread));
      IntStream.range(0, 20).forEach(request -> client.request());
    }
    assertThat(service.seatMap(0).freeCount()).isGreaterThan(SeatMap.SEATS / 3);
  }

  @Test
  void auditFindsALostChange() throws IOException {
    load(Booking.atHome(desk, SCALE));
    ledger.begin(0);
    ledger.end(0, true);
    assertThat(audit()).singleElement().asString().startsWith("lost: session 1 holds 0 changes");
  }

  @Test
  void changeInDoubtMayTakeEffectOnceButNotTwice() throws IOException {
    load(Booking.atHome(desk, SCALE));
    ledger.begin(0);
    assertThat(audit()).isEmpty();
    service.advance(1, 0, page);
    assertThat(audit()).isEmpty();
    service.advance(1, 0, page);
    assertThat(audit()).singleElement().asString().startsWith("doubled: session 1");
  }

  @Test
  void auditFindsDamagedData() throws IOException {
    load(Booking.atHome(desk, SCALE));
    service.session(9).loyalty.tier = "gold";
    assertThat(audit()).singleElement().asString().startsWith("damaged: session 9");
  }

  @Test
  void seatsAndCartsMustMatchBothWays() {
    Findings findings = new Findings();
    findings.inCart(SEAT, 1);
    findings.inCart(SEAT, 2);
    findings.inSeatMap(SEAT, 1);
    findings.inSeatMap(new Seat(5, 6), 1);

    Findings sent = Messages.read(Messages.write(findings), Findings.class);
    assertThat(sent.conclude())
        .extracting(problem -> problem.substring(0, problem.indexOf(':')))
        .containsExactly(
            "sold twice", "in a cart but not in its seat map", "in a seat map but not in its cart");
  }

  @Test
  void hotAuditFindsAChangeToTheWrongSeat() throws IOException {
    load(new Hot(desk));
    run(10_000);
    assertThat(audit()).isEmpty();

    SeatMap seatMap = service.seatMap(0);
    ledger.begin(1);
    seatMap.toggleBlocked(2);
    ledger.end(1, true);
    assertThat(audit()).hasSize(2).allMatch(problem -> problem.startsWith("lost or doubled"));
  }

  @Test
  void roamingServesEveryNodesSessionsAlike() throws IOException {
    load(Booking.roaming(desk, SCALE));
    Map<RequestClass, Integer> counts = run(100_000);
    assertThat(counts.get(RequestClass.CHANGE)).isCloseTo(15_000, withinPercentage(5));
    assertThat(counts.get(RequestClass.AWAY_CHANGE)).isCloseTo(45_000, withinPercentage(5));
    assertThat(audit()).isEmpty();
  }

  @Test
  void dayCreatesAndRemovesSessionsAndAuditsThemAndTheFares() throws IOException {
    load(new Day(desk, SCALE));
    Map<RequestClass, Integer> counts = run(100_000);
    int created = counts.get(RequestClass.CREATE);
    assertThat(created).isCloseTo(1000, withinPercentage(10));
    assertThat(counts.get(RequestClass.REMOVE)).isCloseTo(1000, withinPercentage(10));
    firstChore(0, 0).request();
    assertThat(audit()).isEmpty();

    int firstVisitor = SCALE.sessions() + 1;
    service.open(firstVisitor, new Session());
    service.close(firstVisitor + (created - 1) * SCALE.nodes());
    service.adjustFare(Day.FARES - 1, 1);
    assertThat(audit())
        .satisfiesExactly(
            problem -> assertThat(problem).startsWith("doubled: fare 9999"),
            problem -> assertThat(problem).endsWith("and is there"),
            problem -> assertThat(problem).endsWith("and is gone"));
  }

  @Test
  void fanoutHasOneWriterAndAuditsItsChanges() throws IOException {
    load(new Fanout(service.notice(), desk, SCALE));
    assertThat(workload.chores(post(0), 100, new SplittableRandom())).hasSize(1);
    assertThat(firstChore(SCALE.nodes() - 1, 1).request()).isEqualTo(RequestClass.NOTICE_CHANGE);
    assertThat(audit()).isEmpty();

    service.notice().post();
    assertThat(audit()).singleElement().asString().startsWith("doubled: the notice");
  }

  private Workload.Client firstChore(int node, int chore) {
    return workload.chores(post(node), 100, new SplittableRandom(1)).get(chore).clients().get(0);
  }

  private Workload.Post post(int node) {
    return new Workload.Post(node, ledger, millis -> {});
  }

  private void load(Workload chosen) throws IOException {
    workload = chosen;
    ledger = Ledger.open(directory.resolve("ledger"), workload.counters());
    IntStream.range(0, workload.items()).forEach(workload::load);
  }

  private Map<RequestClass, Integer> run(int requests) {
    Workload.Client client = workload.client(post(0), 0, new SplittableRandom(1));
    Map<RequestClass, Integer> counts = new EnumMap<>(RequestClass.class);
    for (int i = 0; i < requests; i++) {
      counts.merge(client.request(), 1, Integer::sum);
    }
    return counts;
  }

  private List<String> audit() throws IOException {
    Ledgers ledgers = Ledgers.fromText(Ledgers.read(directory.resolve("ledger")).toText());
    Findings findings = new Findings();
    IntStream.range(0, workload.items()).forEach(item -> workload.audit(item, ledgers, findings));
    return findings.conclude();
  }
}
