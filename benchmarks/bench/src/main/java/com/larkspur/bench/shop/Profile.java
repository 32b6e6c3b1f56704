package com.larkspur.bench.shop;

import com.larkspur.Page;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Optional;

/** What a basket knows of its customer from the start. */
public record Profile(
    int id, String name, String mail, List<Passenger> passengers, List<Journey> journeys) {
  /** Someone for whom the customer books. */
  public record Passenger(String name, LocalDate born, Optional<String> railcard) {}

  /** One that the customer has made before. */
  public record Journey(
      String reference,
      String from,
      String to,
      String service,
      String remark,
      LocalDateTime departs,
      Duration takes,
      BigDecimal price) {}

  void show(Page page) {
    page.show("name", name);
    page.show("mail", mail);
    for (Passenger passenger : passengers) {
      page.show("passenger", passenger.name());
      page.show("born", passenger.born().getYear());
      passenger.railcard().ifPresent(card -> page.show("railcard", card));
    }
    for (Journey journey : journeys) {
      page.show("reference", journey.reference());
      page.show("from", journey.from());
      page.show("to", journey.to());
      page.show("service", journey.service());
      page.show("remark", journey.remark());
      page.show("departs", journey.departs().getDayOfYear());
      page.show("takes", journey.takes().toMinutes());
      page.show("price", journey.price().longValue());
    }
  }
}
