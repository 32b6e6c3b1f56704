package com.larkspur.shop;

import java.time.LocalTime;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One departure and its seats. Many sessions want those, so its monitor guards them. */
public final class Train {
  private static final int SEATS = 48;
  private static final int ABREAST = 4;

  private final int number;
  private final String destination;
  private final LocalTime departs;
  private final int fare;
  private final @Nullable Ticket[] seats = new Ticket[SEATS];

  /** A seat as one customer sees it: {@code free}, {@code mine} or {@code taken}. */
  public record Seat(int number, String label, String state) {}

  Train(int number, String destination, LocalTime departs, int fare) {
    this.number = number;
    this.destination = destination;
    this.departs = departs;
    this.fare = fare;
  }

  public int number() {
    return number;
  }

  public String destination() {
    return destination;
  }

  public LocalTime departs() {
    return departs;
  }

  public int fare() {
    return fare;
  }

  static boolean hasSeat(int seat) {
    return seat >= 0 && seat < SEATS;
  }

  static String label(int seat) {
    return (seat / ABREAST + 1) + String.valueOf((char) ('A' + seat % ABREAST));
  }

  /** Takes no lock, so looking at a train moves nothing. It may be a moment out of date. */
  List<Seat> seatsFor(List<Ticket> cart) {
    return IntStream.range(0, SEATS)
        .mapToObj(seat -> new Seat(seat, label(seat), state(seats[seat], cart)))
        .toList();
  }

  private static String state(@Nullable Ticket ticket, List<Ticket> cart) {
    return ticket == null ? "free" : cart.contains(ticket) ? "mine" : "taken";
  }

  /** The seat and the cart change in one batch, so no crash leaves one without the other. */
  synchronized boolean hold(int seat, List<Ticket> cart) {
    if (seats[seat] == null) {
      Ticket ticket = new Ticket(this, seat);
      seats[seat] = ticket;
      cart.add(ticket);
    }
    return cart.contains(seats[seat]);
  }

  synchronized void free(int seat, List<Ticket> cart) {
    if (cart.remove(seats[seat])) {
      seats[seat] = null;
    }
  }

  synchronized List<Ticket> soldTo(String customer) {
    return IntStream.range(0, SEATS)
        .mapToObj(seat -> seats[seat])
        .filter(ticket -> ticket != null && ticket.isOwnedBy(customer))
        .toList();
  }
}
