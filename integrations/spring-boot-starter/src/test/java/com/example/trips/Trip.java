package com.example.trips;

import jakarta.servlet.http.HttpSession;
import java.io.Serializable;

/** An attribute that its {@code StringBuilder} makes a copy. */
final class Trip implements Serializable {
  final StringBuilder seats = new StringBuilder();
  Object extra;

  /** An attribute that is shared. */
  static final class Train {
    int free = 10;
  }

  static Trip of(HttpSession session) {
    return (Trip) session.getAttribute("trip");
  }

  static Train train(HttpSession session) {
    return (Train) session.getAttribute("train");
  }

  void take(Train train, String seat) {
    train.free--;
    seats.append(seat);
  }
}
