package com.larkspur.bench.shop;

import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;

/** A search for trains, with what it found. */
public record Search(String from, String to, Instant at, List<Offer> offers) {
  private static final List<String> STATIONS =
      List.of("Alderbrook", "Birchwood Central", "Cedar Junction", "Dunmere", "Elmstead Parkway");
  private static final int OFFERS = 5;

  /** One train that it found. */
  public record Offer(String train, LocalDateTime departs, Duration takes, BigDecimal price) {}

  static Search of(long number) {
    List<Offer> offers = new ArrayList<>();
    LocalDate day = LocalDate.of(2027, 3, 1).plusDays(number % 90);
    for (int i = 0; i < OFFERS; i++) {
      long choice = number + i;
      offers.add(
          new Offer(
              "IC" + choice % 900,
              day.atTime(6 + 2 * i, (int) (choice % 60)),
              Duration.ofMinutes(70 + choice % 50),
              BigDecimal.valueOf(3990 + 500 * i, 2)));
    }
    return new Search(station(number), station(number + 1), Instant.now(), offers);
  }

  private static String station(long number) {
    return STATIONS.get((int) (number % STATIONS.size()));
  }

  /** Uses every field. */
  long summary() {
    long sum = from.length() + to.length() + at.getEpochSecond();
    for (Offer offer : offers) {
      sum += offer.train().length() + offer.departs().getHour() + offer.takes().toMinutes();
      sum += offer.price().longValue();
    }
    return sum;
  }
}
