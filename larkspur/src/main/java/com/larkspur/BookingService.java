package com.larkspur;

import io.oneheap.Heap;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What customers can do. Any thread on any node may serve any session.
 *
 * <p>A session is always locked before a seat map, so no two requests deadlock. Leaving the inner
 * block saves everything written so far as one batch, so a seat and its cart never disagree.
 */
public final class BookingService {
  private final Map<Integer, Session> sessions;
  private final Map<Integer, SeatMap> seatMaps;
  private final Map<Integer, Fare> fares;

  public BookingService(Heap heap) {
    sessions = heap.root("sessions", ConcurrentHashMap::new);
    seatMaps = heap.root("seatMaps", ConcurrentHashMap::new);
    fares = heap.root("fares", ConcurrentHashMap::new);
  }

  /** Puts a train on sale, unless it is already. */
  public void schedule(int train, long fareCents) {
    fares.putIfAbsent(train, new Fare(fareCents));
    seatMaps.putIfAbsent(train, new SeatMap());
  }

  public void changeFare(int train, long fareCents) {
    find(fares, "train", train).change(fareCents);
  }

  /** Shares a new session with every node. Returns false if the id is taken. */
  public boolean open(int id, Session session) {
    if (id <= 0) {
      throw new IllegalArgumentException("A session's id must be positive, not " + id);
    }
    return sessions.putIfAbsent(id, session) == null;
  }

  public Session session(int id) {
    return find(sessions, "session", id);
  }

  public SeatMap seatMap(int train) {
    return find(seatMaps, "train", train);
  }

  /** Shows a session, and changes nothing. */
  public void view(int id, Page page) {
    session(id).show(page);
  }

  /** Shows a session, and moves it to a step of the booking. */
  public void advance(int id, int step, Page page) {
    Session session = session(id);
    synchronized (session) {
      session.showOn(page);
      session.moveTo(step);
    }
  }

  /**
   * Advances, and puts a seat in the cart: the preferred one or the next that is free. Returns
   * nothing if the cart or the train is full.
   */
  public Optional<Seat> takeSeat(int id, int step, Seat preferred, Page page) {
    Session session = session(id);
    SeatMap seatMap = seatMap(preferred.train());
    synchronized (session) {
      session.showOn(page);
      session.moveTo(step);
      synchronized (seatMap) {
        int number = seatMap.findFree(preferred.number());
        if (number < 0 || !session.cartHasRoom()) {
          return Optional.empty();
        }
        Seat seat = new Seat(preferred.train(), number);
        seatMap.assign(number, id);
        session.addToCart(seat);
        return Optional.of(seat);
      }
    }
  }

  /** Advances, and gives a seat back. Returns false if it is not in the cart. */
  public boolean freeSeat(int id, int step, Seat seat, Page page) {
    Session session = session(id);
    SeatMap seatMap = seatMap(seat.train());
    synchronized (session) {
      session.showOn(page);
      session.moveTo(step);
      if (!session.cartHas(seat)) {
        return false;
      }
      synchronized (seatMap) {
        seatMap.assign(seat.number(), SeatMap.FREE);
        session.removeFromCart(seat);
        return true;
      }
    }
  }

  /** What the cart costs at today's fares. */
  public long quoteCents(int id) {
    long cents = 0;
    for (Seat seat : session(id).cart()) {
      cents += find(fares, "train", seat.train()).cents();
    }
    return cents;
  }

  private static <T> T find(Map<Integer, T> map, String kind, int key) {
    T found = map.get(key);
    if (found == null) {
      throw new NoSuchElementException("There is no " + kind + " " + key);
    }
    return found;
  }
}
