package io.oneheap.peers;

import io.oneheap.peers.SeatBytes.Change;
import io.oneheap.web.WebSessions;
import jakarta.servlet.http.HttpSession;

/**
 * Keeps a booking in its request's web session, and seat maps in another store. What requests
 * change is an attribute of its own, so that Spring Session writes only those 96 bytes.
 */
final class WebSessionStore extends ServerSideStore {
  private static final String HEAD = "head";

  /** The booking as it was created. Each request has a copy of its own, and puts the head in it. */
  private static final String BOOKING = "booking";

  private final ServerSideStore seatMaps;

  WebSessionStore(ServerSideStore seatMaps) {
    this.seatMaps = seatMaps;
  }

  @Override
  public void createSession(int id, byte[] session) {
    HttpSession web = WebSessions.create();
    web.setAttribute(BOOKING, session);
    web.setAttribute(HEAD, SessionBytes.head(session));
  }

  @Override
  public void createSeatMap(int train, byte[] seatMap) {
    seatMaps.createSeatMap(train, seatMap);
  }

  @Override
  public byte[] seatMap(int train) {
    return seatMaps.seatMap(train);
  }

  @Override
  byte[] read(Request request) {
    HttpSession web = WebSessions.current();
    byte[] session = (byte[]) web.getAttribute(BOOKING);
    System.arraycopy((byte[]) web.getAttribute(HEAD), 0, session, 0, SessionBytes.HEAD_BYTES);
    return session;
  }

  @Override
  Changed advance(Request request, long old, long code) {
    byte[] session = read(request);
    SessionBytes.moveTo(session, request.step(), System.currentTimeMillis());
    boolean cartChanged = old != code && SessionBytes.replaceInCart(session, old, code);
    WebSessions.current().setAttribute(HEAD, SessionBytes.head(session));
    return new Changed(session, cartChanged);
  }

  @Override
  int changeSeatMap(int train, Change change, int number, int id) {
    return seatMaps.changeSeatMap(train, change, number, id);
  }
}
