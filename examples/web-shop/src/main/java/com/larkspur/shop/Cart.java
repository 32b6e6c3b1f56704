package com.larkspur.shop;

import jakarta.annotation.PreDestroy;
import java.util.ArrayList;
import java.util.List;
import org.springframework.stereotype.Component;
import org.springframework.web.context.annotation.SessionScope;

/** The seats that one visitor holds. It needs no lock of its own, and nothing saves it. */
@Component
@SessionScope
public class Cart {
  private final List<Ticket> tickets = new ArrayList<>();

  public List<Ticket> tickets() {
    return tickets;
  }

  public int total() {
    return tickets.stream().mapToInt(ticket -> ticket.train().fare()).sum();
  }

  /** Returns how many tickets were bought. */
  public int buy(String customer, String passenger) {
    int count = tickets.size();
    tickets.forEach(ticket -> ticket.sell(customer, passenger));
    tickets.clear();
    return count;
  }

  /** Runs on one node when the session ends. */
  @PreDestroy
  public void freeSeats() {
    List.copyOf(tickets).forEach(ticket -> ticket.train().free(ticket.seat(), tickets));
  }
}
