package com.larkspur;

/** The price of a seat. It is read without a lock, so a quote may be a moment old. */
final class Fare {
  private long cents;

  Fare(long cents) {
    this.cents = cents;
  }

  long cents() {
    return cents;
  }

  synchronized void adjust(long byCents) {
    cents += byCents;
  }
}
