package io.oneheap.web;

import static java.lang.Long.parseLong;

import com.larkspur.Page;
import com.larkspur.Seat;

/** A page with a line for each field, from which the audit reads a booking. */
final class Listing implements Page {
  private final StringBuilder text = new StringBuilder();

  /** Shows on {@code page} what a listing was shown. */
  static void replay(String listing, Page page) {
    for (String line : listing.lines().toList()) {
      String[] words = line.split("\t", -1);
      switch (words[0]) {
        case "progress" ->
            page.showProgress(parseLong(words[1]), parseLong(words[2]), parseLong(words[3]));
        case "seat" -> page.showInCart(Seat.of(parseLong(words[1])));
        case "text" -> page.show(words[1], words[2]);
        default -> page.show(words[1], parseLong(words[2]));
      }
    }
  }

  @Override
  public void showProgress(long revision, long lastSeenMillis, long step) {
    line("progress", revision, lastSeenMillis, step);
  }

  @Override
  public void showInCart(Seat seat) {
    line("seat", seat.code());
  }

  @Override
  public void show(String label, String text) {
    line("text", label, text);
  }

  @Override
  public void show(String label, long number) {
    line("number", label, number);
  }

  @Override
  public String toString() {
    return text.toString();
  }

  private void line(String kind, Object... values) {
    text.append(kind);
    for (Object value : values) {
      text.append('\t').append(value);
    }
    text.append('\n');
  }
}
