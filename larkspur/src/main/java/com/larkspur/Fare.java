package com.larkspur;

/** The price of a seat on one train. It is read without a lock, so a quote may be a moment old. */
final class Fare {
  private long cents;

  Fare(long cents) {
    this.cents = cents;
  }

  long cents() {
    return cents;
  }

  synchronized void change(long newCents) {
    cents = newCents;
  }
}
