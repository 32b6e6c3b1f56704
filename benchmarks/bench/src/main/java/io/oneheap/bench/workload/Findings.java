package io.oneheap.bench.workload;

import com.larkspur.Seat;
import com.larkspur.SeatMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** What an audit saw. Each auditing node fills one, and the driver adds them up. Thread-safe. */
public final class Findings {
  private static final int PROBLEMS_KEPT = 20;

  private record Hold(Seat seat, int session) {}

  private final List<String> problems = new ArrayList<>();
  private final List<Hold> inCarts = new ArrayList<>();
  private final List<Hold> inSeatMaps = new ArrayList<>();

  public synchronized void problem(String problem) {
    if (problems.size() < PROBLEMS_KEPT) {
      problems.add(problem);
    }
  }

  /** Checks that no acknowledged increment was lost, and none doubled. */
  void count(String what, long stored, Expected expected) {
    long extra = stored - expected.acknowledged();
    if (extra < 0 || extra > expected.inDoubt()) {
      problem(
          "%s: %s holds %d changes, but %d were acknowledged and %d in doubt"
              .formatted(
                  extra < 0 ? "lost" : "doubled",
                  what,
                  stored,
                  expected.acknowledged(),
                  expected.inDoubt()));
    }
  }

  /** Checks a seat map's count of changes, and its count of free seats. */
  void seatMap(int train, BookingDesk.Seats seats, Expected expected) {
    count("the seat map of train " + train, seats.revision(), expected);
    long free = Arrays.stream(seats.holders()).filter(holder -> holder == SeatMap.FREE).count();
    if (free != seats.freeCount()) {
      problem(
          "damaged: train %d has %d free seats, but counts %d"
              .formatted(train, free, seats.freeCount()));
    }
  }

  synchronized void inCart(Seat seat, int session) {
    inCarts.add(new Hold(seat, session));
  }

  synchronized void inSeatMap(Seat seat, int session) {
    inSeatMaps.add(new Hold(seat, session));
  }

  /** Adds what another auditor has finished finding. */
  public synchronized void add(Findings other) {
    other.problems.forEach(this::problem);
    inCarts.addAll(other.inCarts);
    inSeatMaps.addAll(other.inSeatMaps);
  }

  public synchronized int seatsInCarts() {
    return inCarts.size();
  }

  /** Call when every item is in. Returns the first few problems, and none if the audit passed. */
  public synchronized List<String> conclude() {
    Set<Hold> mapped = new HashSet<>(inSeatMaps);
    Set<Seat> sold = new HashSet<>();
    for (Hold hold : inCarts) {
      if (!sold.add(hold.seat())) {
        problem("sold twice: " + hold.seat());
      }
      if (!mapped.remove(hold)) {
        problem("in a cart but not in its seat map: " + hold);
      }
    }
    mapped.forEach(hold -> problem("in a seat map but not in its cart: " + hold));
    return List.copyOf(problems);
  }
}
