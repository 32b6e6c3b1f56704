package com.larkspur;

import io.oneheap.Heap;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What customers can do. Any thread on any node may serve any session.
 *
 * <p>A session is always locked before a seat map, so no two requests deadlock.
 */
public final class BookingService {
  private final Map<Integer, Session> sessions;
  private final Map<Integer, SeatMap> seatMaps;
  private final Map<Integer, Fare> fares;
  private final Notice notice;
  private final SeatStep seatStep;

  public BookingService(Heap heap) {
    this(heap, SeatStep.PLAIN);
  }

  public BookingService(Heap heap, SeatStep seatStep) {
    this.seatStep = seatStep;
    sessions = heap.root("sessions", ConcurrentHashMap::new);
    seatMaps = heap.root("seatMaps", ConcurrentHashMap::new);
    fares = heap.root("fares", ConcurrentHashMap::new);
    notice = heap.root("notice", Notice::new);
  }

  /** Puts a train on sale, unless it is already. Its standard fare gets the train's number. */
  public void schedule(int train, long fareCents) {
    addFare(train, fareCents);
    seatMaps.putIfAbsent(train, new SeatMap());
  }

  /** Offers a fare, unless its number is taken. */
  public void addFare(int fare, long cents) {
    fares.putIfAbsent(fare, new Fare(cents));
  }

  /** Raises a fare, or with a negative amount lowers it. */
  public void adjustFare(int fare, long cents) {
    find(fares, "fare", fare).adjust(cents);
  }

  public long fareCents(int fare) {
    return find(fares, "fare", fare).cents();
  }

  public Notice notice() {
    return notice;
  }

  /** Shares a new session with every node. Returns false if the id is taken. */
  public boolean open(int id, Session session) {
    if (id <= 0) {
      throw new IllegalArgumentException("A session's id must be positive, not " + id);
    }
    return sessions.putIfAbsent(id, session) == null;
  }

  /** Ends a session whose customer has left. Returns false, and keeps it, if it holds a seat. */
  public boolean close(int id) {
    return session(id).cart().isEmpty() && sessions.remove(id) != null;
  }

  public boolean isOpen(int id) {
    return sessions.containsKey(id);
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

  /** Shows a session without its lock, as a report does. Its fields may be a moment old. */
  public void glance(int id, Page page) {
    session(id).showOn(page);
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
      if (session.cartHasRoom()) {
        return seatStep.take(session, id, step, seatMap, preferred);
      }
      session.moveTo(step);
      return Optional.empty();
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
      seatStep.free(session, id, seatMap, seat);
      return true;
    }
  }

  /** Takes a free seat out of sale, or puts a blocked one back. */
  public void toggleBlocked(SeatMap seatMap, int number) {
    if (seatStep == SeatStep.DELEGATED) {
      seatMap.toggleBlocked(number);
      return;
    }
    synchronized (seatMap) {
      seatMap.toggleBlocked(number);
    }
  }

  /**
   * Frees each seat that its session's cart lacks, and returns how many there were. Run it now and
   * then, or after a node has died. It is safe beside other requests: they hold the session's lock
   * from one save to the next, and a call from a node that has lost its locks never takes effect.
   */
  public int freeStrandedSeats(int train) {
    SeatMap seatMap = seatMap(train);
    int[] holders = seatMap.holders();
    int freed = 0;
    for (int number = 0; number < holders.length; number++) {
      int id = holders[number];
      if (id > 0 && freeIfStranded(seatMap, new Seat(train, number), id)) {
        freed++;
      }
    }
    return freed;
  }

  private boolean freeIfStranded(SeatMap seatMap, Seat seat, int id) {
    Session session = sessions.get(id);
    if (session == null) {
      return seatMap.free(seat.number(), id);
    }
    synchronized (session) {
      return !session.cartHas(seat) && seatMap.free(seat.number(), id);
    }
  }

  /** What the cart costs at today's fares. */
  public long quoteCents(int id) {
    long cents = 0;
    for (Seat seat : session(id).cart()) {
      cents += fareCents(seat.train());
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
