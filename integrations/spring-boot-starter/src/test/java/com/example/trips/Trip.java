package com.example.trips;

import jakarta.servlet.http.HttpSession;
import java.io.Serializable;

/** An attribute that is shared, or a copy if a test lists it. */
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
