package io.oneheap.peers;

import com.larkspur.Seat;
import io.oneheap.peers.SeatBytes.Change;

/**
 * A store with no locks: each change is code that the server runs on one value. So a request is not
 * one critical section, and its logic cannot be ordinary application code.
 */
abstract class ServerSideStore implements Store {
  /** A session after a change, cut as in a {@link Reply}, and whether its cart changed. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared or kept.
  record Changed(byte[] session, boolean cartChanged) {}

  abstract byte[] read(Request request);

  /** Moves a session to the request's step, and replaces {@code old} in its cart if they differ. */
  abstract Changed advance(Request request, long old, long code);

  /** Returns as {@link SeatBytes#apply} does. */
  abstract int changeSeatMap(int train, Change change, int number, int id);

  @Override
  public final Reply serve(Request request) {
    return switch (request.action()) {
      case VIEW -> new Reply(read(request), SeatBytes.NONE);
      case ADVANCE -> justAdvance(request);
      case TAKE -> take(request);
      case FREE -> free(request);
    };
  }

  @Override
  public final void toggleBlocked(int train, int number) {
    changeSeatMap(train, Change.TOGGLE_BLOCKED, number, 0);
  }

  private Reply justAdvance(Request request) {
    Changed changed = advance(request, SessionBytes.EMPTY, SessionBytes.EMPTY);
    return new Reply(changed.session(), SeatBytes.NONE);
  }

  private Reply take(Request request) {
    int number = changeSeatMap(request.train(), Change.TAKE, request.number(), request.id());
    if (number == SeatBytes.NONE) {
      return justAdvance(request);
    }
    Changed changed =
        advance(request, SessionBytes.EMPTY, new Seat(request.train(), number).code());
    if (changed.cartChanged()) {
      return new Reply(changed.session(), number);
    }
    changeSeatMap(request.train(), Change.CANCEL, number, request.id());
    return new Reply(changed.session(), SeatBytes.NONE);
  }

  private Reply free(Request request) {
    long code = new Seat(request.train(), request.number()).code();
    Changed changed = advance(request, code, SessionBytes.EMPTY);
    return new Reply(
        changed.session(),
        changed.cartChanged()
            ? changeSeatMap(request.train(), Change.FREE, request.number(), request.id())
            : SeatBytes.NONE);
  }
}
