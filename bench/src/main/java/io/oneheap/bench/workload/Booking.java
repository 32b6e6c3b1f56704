package io.oneheap.bench.workload;

import com.larkspur.BookingService;
import com.larkspur.Seat;
import com.larkspur.SeatMap;
import com.larkspur.Session;
import java.util.NoSuchElementException;
import java.util.SplittableRandom;

/**
 * The main job. The items are the sessions and then the trains, and each has one counter: its
 * revision. The session of item {@code i} has the id {@code i + 1}.
 */
final class Booking implements Workload {
  static final int TRAINS = 2000;
  private static final long FARE_CENTS = 4500;

  private final BookingService service;
  private final Scale scale;
  private final Zipf trains = new Zipf(TRAINS, 0.99);

  Booking(BookingService service, Scale scale) {
    this.service = service;
    this.scale = scale;
  }

  @Override
  public int items() {
    return scale.sessions() + TRAINS;
  }

  @Override
  public int counters() {
    return items();
  }

  @Override
  public void load(int item) {
    if (item < scale.sessions()) {
      service.open(item + 1, RandomSessions.create(scale.seed(), item + 1));
      // The customer's first request. A short warm-up would not reach every session.
      service.view(item + 1, new SummingPage());
    } else {
      service.schedule(item - scale.sessions(), FARE_CENTS);
    }
  }

  @Override
  public Client client(int node, Ledger ledger, SplittableRandom random) {
    return new BookingClient(service, scale, trains, node, ledger, random);
  }

  @Override
  public void audit(int item, Ledgers ledgers, Findings findings) {
    try {
      if (item < scale.sessions()) {
        auditSession(item + 1, ledgers.expected(item), findings);
      } else {
        auditTrain(item - scale.sessions(), ledgers.expected(item), findings);
      }
    } catch (NoSuchElementException e) {
      findings.problem("lost: " + e.getMessage());
    }
  }

  private void auditSession(int id, Expected expected, Findings findings) {
    Session session = service.session(id);
    findings.count("session " + id, session.revision(), expected);
    session.cart().forEach(seat -> findings.inCart(seat, id));
    if (Fingerprint.of(session) != Fingerprint.of(RandomSessions.create(scale.seed(), id))) {
      findings.problem("damaged: session " + id + " does not hold the data it was created with");
    }
  }

  private void auditTrain(int train, Expected expected, Findings findings) {
    SeatMap seatMap = service.seatMap(train);
    findings.count("the seat map of train " + train, seatMap.revision(), expected);
    int[] holders = seatMap.holders();
    for (int number = 0; number < holders.length; number++) {
      if (holders[number] != SeatMap.FREE) {
        findings.inSeatMap(new Seat(train, number), holders[number]);
      }
    }
  }
}
