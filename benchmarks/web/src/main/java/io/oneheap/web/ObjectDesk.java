package io.oneheap.web;

import com.larkspur.Page;
import com.larkspur.Seat;
import com.larkspur.SeatMap;
import com.larkspur.SeatStep;
import com.larkspur.Session;
import com.larkspur.WebBookingService;
import io.oneheap.bench.workload.Desk;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.function.IntConsumer;

/** Keeps the example's own objects in the request's web session, and changes them in place. */
final class ObjectDesk implements Desk {
  private static final String ATTRIBUTE = "booking";

  private final Map<Integer, SeatMap> seatMaps;
  private final WebBookingService service;

  ObjectDesk(Map<Integer, SeatMap> seatMaps, SeatStep seatStep) {
    this.seatMaps = seatMaps;
    this.service = new WebBookingService(seatStep);
  }

  @Override
  public void open(int id, Session session) {
    WebSessions.create().setAttribute(ATTRIBUTE, session);
  }

  @Override
  public void schedule(int train) {
    seatMaps.putIfAbsent(train, new SeatMap());
  }

  @Override
  public void view(int id, Page page) {
    service.view(booking(), page);
  }

  @Override
  public void advance(int id, int step, Page page) {
    service.advance(booking(), step, page);
  }

  @Override
  public Optional<Seat> takeSeat(int id, int step, Seat preferred, Page page) {
    return service.takeSeat(booking(), id, step, seatMap(preferred.train()), preferred, page);
  }

  @Override
  public void freeSeat(int id, int step, Seat seat, Page page) {
    service.freeSeat(booking(), id, step, seatMap(seat.train()), seat, page);
  }

  @Override
  public IntConsumer blocker(int train) {
    return seatMap(train)::toggleBlocked;
  }

  @Override
  public Seats seats(int train) {
    SeatMap seatMap = seatMap(train);
    return new Seats(seatMap.revision(), seatMap.freeCount(), seatMap.holders());
  }

  private static Session booking() {
    return (Session) WebSessions.current().getAttribute(ATTRIBUTE);
  }

  private SeatMap seatMap(int train) {
    SeatMap seatMap = seatMaps.get(train);
    if (seatMap == null) {
      throw new NoSuchElementException("There is no train " + train);
    }
    return seatMap;
  }
}
