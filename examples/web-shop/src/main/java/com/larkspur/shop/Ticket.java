package com.larkspur.shop;

import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** A seat that is held in a cart, sold, or given up. Its train's monitor guards it. */
public final class Ticket {
  private final Train train;
  private final int seat;
  private final int fare;
  private final Instant heldUntil;
  private @Nullable String customer;
  private @Nullable String passenger;

  Ticket(Train train, int seat, int fare, Instant heldUntil) {
    this.train = train;
    this.seat = seat;
    this.fare = fare;
    this.heldUntil = heldUntil;
  }

  public Train train() {
    return train;
  }

  int seat() {
    return seat;
  }

  public int fare() {
    return fare;
  }

  public String label() {
    return Train.label(seat);
  }

  public @Nullable String passenger() {
    return passenger;
  }

  boolean isHeld() {
    return !isSold() && train.has(this);
  }

  /** Zero once the hold has ended, and only then. */
  long secondsLeft() {
    return isHeld() ? Math.max(1, Duration.between(Instant.now(), heldUntil).toSeconds()) : 0;
  }

  boolean isSold() {
    return customer != null;
  }

  boolean isOwnedBy(String name) {
    return name.equals(customer);
  }

  void sell(String buyer, String traveller) {
    customer = buyer;
    passenger = traveller;
  }
}
