package com.larkspur.shop;

import org.jspecify.annotations.Nullable;

/** A seat that is in a cart, or sold. Until then, the lock of the cart's session guards it. */
public final class Ticket {
  private final Train train;
  private final int seat;
  private @Nullable String customer;
  private @Nullable String passenger;

  Ticket(Train train, int seat) {
    this.train = train;
    this.seat = seat;
  }

  public Train train() {
    return train;
  }

  public int seat() {
    return seat;
  }

  public String label() {
    return Train.label(seat);
  }

  public @Nullable String passenger() {
    return passenger;
  }

  boolean isOwnedBy(String name) {
    return name.equals(customer);
  }

  void sell(String buyer, String traveller) {
    customer = buyer;
    passenger = traveller;
  }
}
