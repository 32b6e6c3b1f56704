package io.oneheap.bench.workload;

import com.larkspur.SeatMap;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;

/** Every thread changes a seat and the revision of one seat map. Each seat has a counter. */
final class Hot implements Workload {
  private static final int TRAIN = 0;

  private final Desk desk;

  Hot(Desk desk) {
    this.desk = desk;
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
    desk.schedule(TRAIN);
  }

  @Override
  public Client client(Post post, int thread, SplittableRandom random) {
    IntConsumer blocker = desk.blocker(TRAIN);
    Ledger ledger = post.ledger();
    return () -> {
      int number = random.nextInt(SeatMap.SEATS);
      ledger.begin(number);
      blocker.accept(number);
      ledger.end(number, true);
      return RequestClass.HOT;
    };
  }

  @Override
  public void audit(int item, Ledgers ledgers, Findings findings) {
    Desk.Seats seats = desk.seats(TRAIN);
    int[] holders = seats.holders();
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
    findings.seatMap(TRAIN, seats, total);
  }
}
