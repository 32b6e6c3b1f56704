package io.oneheap.bench.workload;

import com.larkspur.BookingService;
import com.larkspur.SeatMap;
import com.larkspur.bench.AwkwardSections;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.IntConsumer;

/** Every thread changes a seat and the revision of one seat map. Each seat has a counter. */
final class Hot implements Workload {
  private static final int TRAIN = 0;

  private final Desk desk;
  private final Function<SplittableRandom, IntConsumer> blockers;

  Hot(Desk desk) {
    this(desk, random -> desk.blocker(TRAIN));
  }

  private Hot(Desk desk, Function<SplittableRandom, IntConsumer> blockers) {
    this.desk = desk;
    this.blockers = blockers;
  }

  /** Mixes in the sections that log or must run in place, if the scale has any. */
  static Hot mixed(BookingService service, Desk desk, Scale scale) {
    int awkwardPercent = scale.loggingPercent() + scale.inPlacePercent();
    if (awkwardPercent == 0) {
      return new Hot(desk);
    }
    return new Hot(
        desk,
        random -> {
          IntConsumer plain = desk.blocker(TRAIN);
          SeatMap seatMap = service.seatMap(TRAIN);
          return number -> {
            int draw = random.nextInt(100);
            if (draw < scale.loggingPercent()) {
              AwkwardSections.toggleAndLog(seatMap, number);
            } else if (draw < awkwardPercent) {
              AwkwardSections.toggleInPlace(seatMap, number);
            } else {
              plain.accept(number);
            }
          };
        });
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
    IntConsumer blocker = blockers.apply(random);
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
    BookingDesk.Seats seats = desk.seats(TRAIN);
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
