package com.larkspur;

/** One seat on one train. Both are numbered from 0. */
public record Seat(int train, int number) {
  /** The seat that has this {@link #code}. */
  public static Seat of(long code) {
    return new Seat((int) ((code - 1) / SeatMap.SEATS), (int) ((code - 1) % SeatMap.SEATS));
  }

  /** A positive number that no other seat has. */
  public long code() {
    return (long) train * SeatMap.SEATS + number + 1;
  }
}
