package io.oneheap.spring.stored.sample;

import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;

/** A session's attribute, with the kinds of parts that most have. Callers hold the session. */
public final class Cart {
  private static final int MOST_LINES = 4;

  enum Step {
    BROWSING,
    PAYING
  }

  record Offer(String name, LocalDateTime at, Duration lasts, BigDecimal price) {}

  record Owner(int number, String name, LocalDate born, Optional<String> card, List<Offer> past) {}

  static final class Line {
    final UUID id = UUID.randomUUID();
    final Instant added = Instant.now();
    final List<Offer> offers;
    int quantity = 1;

    Line(List<Offer> offers) {
      this.offers = offers;
    }
  }

  private final Owner owner;
  private final List<Line> lines = new ArrayList<>();
  private final Map<String, String> choices = new HashMap<>();
  private final Set<String> seen = new HashSet<>();
  private Step step = Step.BROWSING;
  private BigDecimal total = BigDecimal.ZERO;
  private ZonedDateTime changed = ZonedDateTime.now(ZoneOffset.UTC);
  private long revision;

  public Cart(int number) {
    owner =
        new Owner(number, "n" + number, LocalDate.EPOCH, Optional.of("card"), offersFor(number));
    choices.put("language", "en");
  }

  private static List<Offer> offersFor(int number) {
    return IntStream.range(number, number + 4)
        .mapToObj(
            i ->
                new Offer(
                    "o" + i,
                    LocalDate.EPOCH.plusDays(i).atTime(i % 24, 0),
                    Duration.ofMinutes(i),
                    BigDecimal.valueOf(i, 2)))
        .toList();
  }

  /** Makes one of several kinds of change. */
  public void change(int number) {
    switch (number % 3) {
      case 0 -> step = step == Step.PAYING ? Step.BROWSING : Step.PAYING;
      case 1 -> {
        choices.put("c" + number % 7, "v" + number);
        seen.add("s" + number % 5);
      }
      default -> add(new Line(new ArrayList<>(offersFor(number))));
    }
    changed = ZonedDateTime.now(ZoneOffset.UTC);
    revision++;
  }

  /** Changes the cart and the stock in one batch. */
  public void reserve(Stock stock, int number) {
    synchronized (stock) {
      Line line = new Line(List.of());
      stock.giveBack(number + 1);
      stock.take(number, line);
      add(line);
    }
  }

  private void add(Line line) {
    lines.add(line);
    if (lines.size() > MOST_LINES) {
      lines.remove(0);
    }
    total = total.add(BigDecimal.valueOf(line.quantity, 2));
  }

  /** Reads every field, in the ways that pages do. */
  public String page() {
    StringBuilder page = new StringBuilder(owner.toString());
    for (Line line : lines) {
      page.append(line.id.version()).append(line.added.toEpochMilli()).append(line.quantity);
      line.offers.forEach(offer -> page.append(offer.name()).append(offer.price().signum()));
    }
    for (Map.Entry<String, String> choice : choices.entrySet()) {
      page.append(choice.getKey()).append(choice.getValue());
    }
    page.append(lines.stream().filter(line -> line.quantity > 0).count()).append(seen.size());
    return page.append(step).append(total).append(changed.getYear()).append(revision).toString();
  }
}
