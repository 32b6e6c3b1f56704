package com.larkspur.shop;

import jakarta.annotation.PreDestroy;
import java.util.ArrayList;
import java.util.List;
import org.springframework.stereotype.Component;
import org.springframework.web.context.annotation.SessionScope;

/** The seats that one visitor has chosen. It needs no lock of its own, and nothing saves it. */
@Component
@SessionScope
public class Cart {
  /** The attribute in which Spring keeps this bean. */
  static final String ATTRIBUTE = "scopedTarget.cart";

  private final List<Ticket> tickets = new ArrayList<>();

  /** A chosen seat, whose hold has run out if no seconds are left. */
  public record Line(Train train, String seat, int fare, long secondsLeft) {}

  /** What a page shows of a cart. */
  public record Bill(List<Line> lines, int total) {}

  /** One call reads one moment, so the lines add up even while a hold expires. */
  public Bill bill() {
    return new Bill(
        tickets.stream()
            .map(each -> new Line(each.train(), each.label(), each.fare(), each.secondsLeft()))
            .toList(),
        total());
  }

  public List<Ticket> held() {
    return tickets.stream().filter(Ticket::isHeld).toList();
  }

  public int total() {
    return held().stream().mapToInt(Ticket::fare).sum();
  }

  public void add(Ticket ticket) {
    tickets.removeIf(earlier -> !earlier.isHeld());
    tickets.add(ticket);
  }

  public void remove(Ticket ticket) {
    tickets.remove(ticket);
    ticket.train().free(ticket); // Leaving the train's lock saves both changes as one batch.
  }

  /** Frees the seats that were not sold. It also runs, on one node, when the session ends. */
  @PreDestroy
  public void clear() {
    List.copyOf(tickets).forEach(this::remove);
  }
}
