package com.larkspur.shop;

import java.time.LocalTime;
import java.util.Arrays;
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
  private final int baseFare;
  private final @Nullable Ticket[] seats = new Ticket[SEATS];

  /** A seat as one customer sees it: {@code free}, {@code mine} or {@code taken}. */
  public record Seat(int number, String label, String state) {}

  Train(int number, String destination, LocalTime departs, int baseFare) {
    this.number = number;
    this.destination = destination;
    this.departs = departs;
    this.baseFare = baseFare;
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

  public int capacity() {
    return SEATS;
  }

  int baseFare() {
    return baseFare;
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

  @Nullable Ticket ticketFor(int seat) {
    return seats[seat];
  }

  boolean has(Ticket ticket) {
    return ticket.equals(seats[ticket.seat()]);
  }

  /** Gives the ticket its seat, if that is free. */
  synchronized boolean take(Ticket ticket) {
    if (seats[ticket.seat()] != null) {
      return false;
    }
    seats[ticket.seat()] = ticket;
    return true;
  }

  /** Ends a hold, unless it has ended already or its seat is sold. */
  synchronized void free(Ticket ticket) {
    if (ticket.isHeld()) {
      seats[ticket.seat()] = null;
    }
  }

  synchronized List<Ticket> sold() {
    return Arrays.stream(seats).filter(ticket -> ticket != null && ticket.isSold()).toList();
  }
}
