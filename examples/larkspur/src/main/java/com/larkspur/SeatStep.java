package com.larkspur;

import java.util.Optional;

/** The two ways to move a seat between its map and a cart. The caller holds the session's lock. */
public enum SeatStep {
  /**
   * Takes the seat map's lock inside the session's. Leaving it saves the seat and the cart as one
   * batch, so they never disagree. But a popular train's lock keeps moving between nodes.
   */
  PLAIN {
    @Override
    Optional<Seat> take(Session session, int id, int step, SeatMap seatMap, Seat preferred) {
      session.moveTo(step);
      synchronized (seatMap) {
        return toCart(session, preferred.train(), seatMap.take(preferred.number(), id));
      }
    }

    @Override
    void free(Session session, int id, SeatMap seatMap, Seat seat) {
      synchronized (seatMap) {
        session.removeFromCart(seat);
        seatMap.free(seat.number(), id);
      }
    }
  },

  /**
   * Sends the change to the node that has the seat map's lock. The seat and the cart are saved one
   * after the other, in an order that never sells a seat twice. A crash in between strands the
   * seat, until {@link BookingService#freeStrandedSeats} finds it.
   */
  DELEGATED {
    @Override
    Optional<Seat> take(Session session, int id, int step, SeatMap seatMap, Seat preferred) {
      // The call comes first, because it would wait for earlier writes to be saved.
      int number = seatMap.take(preferred.number(), id);
      session.moveTo(step);
      return toCart(session, preferred.train(), number);
    }

    @Override
    void free(Session session, int id, SeatMap seatMap, Seat seat) {
      session.removeFromCart(seat);
      seatMap.free(seat.number(), id); // It saves the cart before it leaves.
    }
  };

  /** Moves the session to a step, and puts a seat in its cart unless the train is full. */
  abstract Optional<Seat> take(Session session, int id, int step, SeatMap seatMap, Seat preferred);

  abstract void free(Session session, int id, SeatMap seatMap, Seat seat);

  private static Optional<Seat> toCart(Session session, int train, int number) {
    Optional<Seat> seat = number < 0 ? Optional.empty() : Optional.of(new Seat(train, number));
    seat.ifPresent(session::addToCart);
    return seat;
  }
}
