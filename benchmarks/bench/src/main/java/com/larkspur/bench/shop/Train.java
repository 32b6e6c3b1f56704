package com.larkspur.bench.shop;

import com.larkspur.Seat;
import com.larkspur.SeatMap;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A train and its holds. Callers of all but {@link #freeCount} hold its lock. */
public final class Train {
  private final int number;
  private final Map<Integer, Hold> holds = new HashMap<>();
  private int freeCount = SeatMap.SEATS;
  private long revision;

  public Train(int number) {
    this.number = number;
  }

  /** Holds the first free seat from this one on, and returns null if there is none. */
  public @Nullable Hold take(int basket, int preferred) {
    for (int i = 0; i < SeatMap.SEATS; i++) {
      int seat = (preferred + i) % SeatMap.SEATS;
      if (!holds.containsKey(seat)) {
        Hold hold = new Hold(basket, seat);
        holds.put(seat, hold);
        freeCount--;
        revision++;
        return hold;
      }
    }
    return null;
  }

  /** Returns the ticket's hold, or null if that has ended already. */
  public @Nullable Hold release(Ticket ticket) {
    Hold hold = holds.get(ticket.seat().number());
    if (hold == null || !hold.reference.equals(ticket.reference())) {
      return null;
    }
    holds.remove(hold.seat);
    freeCount++;
    revision++;
    return hold;
  }

  public Ticket ticketFor(Hold hold, boolean expires) {
    BigDecimal price = BigDecimal.valueOf(hold.seat < SeatMap.SEATS / 6 ? 6990 : 3990, 2);
    return new Ticket(hold.reference, new Seat(number, hold.seat), price, expires);
  }

  public int freeCount() {
    return freeCount;
  }

  public long revision() {
    return revision;
  }

  /** Returns each seat's basket, or {@link SeatMap#FREE}. */
  public int[] holders() {
    int[] holders = new int[SeatMap.SEATS];
    holds.forEach((seat, hold) -> holders[seat] = hold.basket);
    return holders;
  }
}
