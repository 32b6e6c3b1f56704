package io.oneheap.bench.workload;

import com.larkspur.BookingService;
import com.larkspur.SeatMap;
import java.util.SplittableRandom;

/** Every thread changes a seat and the revision of one seat map. Each seat has a counter. */
final class Hot implements Workload {
  private static final int TRAIN = 0;

  private final BookingService service;

  Hot(BookingService service) {
    this.service = service;
  }

  @Override
  public int items() {
    return 1;
  }

  @Override
  public int counters() {
    return SeatMap.SEATS;
  }

  @Override
  public void load(int item) {
    service.schedule(TRAIN, 0);
  }

  @Override
  public Client client(int node, Ledger ledger, SplittableRandom random) {
    SeatMap seatMap = service.seatMap(TRAIN);
    return () -> {
      int number = random.nextInt(SeatMap.SEATS);
      ledger.begin(number);
      seatMap.toggleBlocked(number);
      ledger.end(number, true);
      return RequestClass.HOT;
    };
  }

  @Override
  public void audit(int item, Ledgers ledgers, Findings findings) {
    SeatMap seatMap = service.seatMap(TRAIN);
    int[] holders = seatMap.holders();
    Expected total = Expected.ZERO;
    for (int number = 0; number < holders.length; number++) {
      Expected toggles = ledgers.expected(number);
      total = total.plus(toggles);
      int holder = toggles.acknowledged() % 2 == 0 ? SeatMap.FREE : SeatMap.BLOCKED;
      if (toggles.inDoubt() == 0 && holders[number] != holder) {
        findings.problem(
            "lost or doubled: seat %d holds %d after %d toggles"
                .formatted(number, holders[number], toggles.acknowledged()));
      }
    }
    findings.count("the seat map", seatMap.revision(), total);
  }
}
