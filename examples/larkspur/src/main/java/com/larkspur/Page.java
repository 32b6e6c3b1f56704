package com.larkspur;

/** The reply to a customer's request, such as a web page. */
public interface Page {
  void showProgress(long revision, long lastSeenMillis, long step);

  void showInCart(Seat seat);

  void show(String label, String text);

  void show(String label, long number);
}
