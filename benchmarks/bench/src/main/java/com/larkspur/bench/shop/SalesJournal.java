package com.larkspur.bench.shop;

import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;

/** A service of each node's own, which keeps that node's latest sales for its support desk. */
public final class SalesJournal {
  private static final int KEPT = 1000;

  private record Entry(Instant at, String action, String reference, int train) {}

  private final Deque<Entry> entries = new ArrayDeque<>();

  public synchronized void record(String action, Ticket ticket) {
    entries.add(new Entry(Instant.now(), action, ticket.reference(), ticket.seat().train()));
    if (entries.size() > KEPT) {
      entries.remove();
    }
  }
}
