package io.oneheap.peers;

import com.larkspur.Seat;
import io.oneheap.peers.SeatBytes.Change;

/** A store whose clients lock a value, read it, change it themselves and write it back. */
abstract class LockingStore implements Store {
  /** Changes a seat map under its lock, and returns as {@link SeatBytes#apply} does. */
  abstract int changeSeatMap(int train, Change change, int number, int id);

  @Override
  public final void toggleBlocked(int train, int number) {
    changeSeatMap(train, Change.TOGGLE_BLOCKED, number, 0);
  }

  /** Does a request to a locked session's bytes, and returns the seat that changed, if any. */
  final int change(byte[] session, Request request) {
    if (request.action() == Action.VIEW) {
      return SeatBytes.NONE;
    }
    SessionBytes.moveTo(session, request.step(), System.currentTimeMillis());
    int train = request.train();
    if (request.action() == Action.TAKE && SessionBytes.cartHas(session, SessionBytes.EMPTY)) {
      int number = changeSeatMap(train, Change.TAKE, request.number(), request.id());
      if (number != SeatBytes.NONE) {
        SessionBytes.replaceInCart(session, SessionBytes.EMPTY, new Seat(train, number).code());
      }
      return number;
    }
    long code = new Seat(train, request.number()).code();
    if (request.action() == Action.FREE
        && SessionBytes.replaceInCart(session, code, SessionBytes.EMPTY)) {
      return changeSeatMap(train, Change.FREE, request.number(), request.id());
    }
    return SeatBytes.NONE;
  }
}
