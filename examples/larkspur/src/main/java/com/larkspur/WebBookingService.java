package com.larkspur;

import java.util.Optional;

/**
 * What {@link BookingService} does, for a booking that is kept in a web session. A request holds
 * its web session's lock, so only seat maps are locked here.
 */
public final class WebBookingService {
  private final SeatStep seatStep;

  public WebBookingService(SeatStep seatStep) {
    this.seatStep = seatStep;
  }

  public void view(Session session, Page page) {
    session.showOn(page);
  }

  public void advance(Session session, int step, Page page) {
    session.showOn(page);
    session.moveTo(step);
  }

  public Optional<Seat> takeSeat(
      Session session, int id, int step, SeatMap seatMap, Seat preferred, Page page) {
    if (!session.cartHasRoom()) {
      advance(session, step, page);
      return Optional.empty();
    }
    session.showOn(page);
    return seatStep.take(session, id, step, seatMap, preferred);
  }

  public void freeSeat(Session session, int id, int step, SeatMap seatMap, Seat seat, Page page) {
    advance(session, step, page);
    if (session.cartHas(seat)) {
      seatStep.free(session, id, seatMap, seat);
    }
  }
}
