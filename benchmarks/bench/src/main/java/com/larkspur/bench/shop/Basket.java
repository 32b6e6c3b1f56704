package com.larkspur.bench.shop;

import com.larkspur.Page;
import com.larkspur.Seat;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/** A customer's session. Callers hold its lock. */
public final class Basket {
  private static final int MOST_SEARCHES = 6;
  private static final int MOST_TICKETS = 8;
  private static final long PAYMENT_MILLIS = 20;
  private static final ZoneId ZONE = ZoneId.of("Europe/Paris");
  private static final List<String> PREFERENCES =
      List.of("language", "seat", "currency", "coach", "meal", "newsletter", "bicycle", "sort");

  /** The page that the customer is on. */
  public enum Step {
    SEARCH,
    SEATS,
    PAYMENT,
    DONE;

    Step next() {
      return switch (this) {
        case SEARCH -> SEATS;
        case SEATS -> PAYMENT;
        case PAYMENT -> DONE;
        case DONE -> SEARCH;
      };
    }
  }

  /** One that the provider has accepted. */
  public record Payment(String reference, BigDecimal amount, Instant at) {}

  private final Profile profile;
  private final List<Search> searches = new ArrayList<>();
  private final Map<String, String> preferences = new HashMap<>();
  private final List<Ticket> tickets = new ArrayList<>();
  private final List<Payment> payments = new ArrayList<>();
  private Step step = Step.SEARCH;
  private BigDecimal total = BigDecimal.ZERO;
  private ZonedDateTime updated = ZonedDateTime.now(ZONE);
  private int searchCount;
  private int paymentCount;
  private long revision;

  public Basket(Profile profile) {
    this.profile = profile;
    preferences.put("language", "en");
  }

  public Profile profile() {
    return profile;
  }

  public long revision() {
    return revision;
  }

  public void apply(Edit edit) {
    switch (edit) {
      case NONE -> {
        return;
      }
      case NEXT_STEP -> step = step.next();
      case PREFERENCE ->
          preferences.put(
              PREFERENCES.get((int) (revision % PREFERENCES.size())), "choice-" + revision);
      case SEARCH -> search();
      case PAYMENT -> pay();
    }
    touch();
  }

  private void search() {
    searches.add(Search.of(profile.id() + revision));
    if (searches.size() > MOST_SEARCHES) {
      searches.remove(0);
    }
    searchCount++;
    step = Step.SEARCH;
  }

  private void pay() {
    try {
      Thread.sleep(PAYMENT_MILLIS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("The payment was interrupted", e);
    }
    payments.add(new Payment(UUID.randomUUID().toString(), total, Instant.now()));
    paymentCount++;
    step = Step.DONE;
  }

  /** Counts a request that has changed the basket, or has tried to. */
  public void touch() {
    updated = ZonedDateTime.now(ZONE);
    revision++;
  }

  public boolean isFull() {
    return tickets.size() >= MOST_TICKETS;
  }

  public Optional<Ticket> ticketFor(Seat seat) {
    return tickets.stream().filter(ticket -> ticket.seat().equals(seat)).findFirst();
  }

  public void add(Ticket ticket) {
    tickets.add(ticket);
    total = total.add(ticket.price());
    step = Step.PAYMENT;
  }

  public void remove(Ticket ticket) {
    if (tickets.remove(ticket)) {
      total = total.subtract(ticket.price());
    }
  }

  /** Reads every field. What it shows by a label never changes, unless the basket is damaged. */
  public void show(Page page) {
    profile.show(page);
    long summary = step.name().length();
    for (Search search : searches) {
      summary += search.summary();
    }
    for (Map.Entry<String, String> preference : preferences.entrySet()) {
      summary += preference.getKey().length() + preference.getValue().length();
    }
    for (Payment payment : payments) {
      summary +=
          payment.reference().length() + payment.amount().signum() + payment.at().getEpochSecond();
    }
    BigDecimal unexplained = total;
    for (Ticket ticket : tickets) {
      page.showInCart(ticket.seat());
      unexplained = unexplained.subtract(ticket.price());
    }
    page.show("unexplained total", unexplained.signum());
    page.show("missing searches", Math.min(searchCount, MOST_SEARCHES) - searches.size());
    page.show("missing payments", paymentCount - payments.size());
    page.showProgress(revision, updated.toEpochSecond(), summary);
  }
}
