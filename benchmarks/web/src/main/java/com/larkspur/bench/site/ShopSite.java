package com.larkspur.bench.site;

import com.larkspur.Page;
import com.larkspur.Seat;
import com.larkspur.bench.shop.Basket;
import com.larkspur.bench.shop.Edit;
import com.larkspur.bench.shop.Hold;
import com.larkspur.bench.shop.Profile;
import com.larkspur.bench.shop.Profile.Journey;
import com.larkspur.bench.shop.Profile.Passenger;
import com.larkspur.bench.shop.Ticket;
import com.larkspur.bench.shop.Train;
import io.oneheap.Heap;
import jakarta.servlet.http.HttpSession;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.boot.context.event.ApplicationReadyEvent;
import org.springframework.context.event.EventListener;
import org.springframework.session.FindByIndexNameSessionRepository;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;
import tools.jackson.databind.ObjectMapper;

/** Each answer is the session's id, a space, and a page in JSON. */
@SpringBootApplication
@RestController
public class ShopSite {
  private static final int JOURNEYS = 6;

  private final Map<Integer, Train> trains;
  private final ObjectMapper json;
  private volatile boolean isReady;

  record Lines(List<String> lines, List<Seat> seats) implements Page {
    @Override
    public void showProgress(long revision, long lastSeenMillis, long step) {
      show("revision", revision);
    }

    @Override
    public void showInCart(Seat seat) {
      seats.add(seat);
    }

    @Override
    public void show(String label, String text) {
      lines.add(text);
    }

    @Override
    public void show(String label, long number) {
      lines.add(Long.toString(number));
    }
  }

  ShopSite(ObjectProvider<Heap> heaps, ObjectMapper json) {
    Heap heap = heaps.getIfAvailable();
    this.trains =
        heap == null ? new ConcurrentHashMap<>() : heap.root("trains", ConcurrentHashMap::new);
    this.json = json;
  }

  public static void main(String[] arguments) {
    SpringApplication.run(ShopSite.class, arguments);
  }

  @EventListener(ApplicationReadyEvent.class)
  void becomeReady() {
    isReady = true;
  }

  @GetMapping("/ready")
  String ready() {
    return Boolean.toString(isReady);
  }

  @GetMapping("/login")
  String login(HttpSession session, int customer) {
    session.setAttribute(
        FindByIndexNameSessionRepository.PRINCIPAL_NAME_INDEX_NAME, "customer " + customer);
    session.setAttribute("basket", new Basket(profileOf(customer)));
    return answer(session, basket(session, customer).profile());
  }

  @GetMapping("/basket")
  String edit(HttpSession session, int customer, Edit edit) {
    Basket basket = basket(session, customer);
    basket.apply(edit);
    return answer(session, linesOf(basket));
  }

  @GetMapping("/seats")
  String seats(HttpSession session, int train) {
    return answer(session, trains.computeIfAbsent(train, Train::new).holders());
  }

  /** Gives back the customer's seat, or holds one. So no train sells out. */
  @GetMapping("/hold")
  String hold(HttpSession session, int customer, int train) {
    Basket basket = basket(session, customer);
    Optional<Ticket> held = linesOf(basket).seats.stream().findFirst().flatMap(basket::ticketFor);
    Train seats =
        trains.computeIfAbsent(held.map(it -> it.seat().train()).orElse(train), Train::new);
    synchronized (seats) {
      if (held.isPresent()) {
        seats.release(held.get());
        basket.remove(held.get());
      } else {
        Hold hold = seats.take(customer, customer);
        if (hold != null) {
          basket.add(seats.ticketFor(hold, false));
        }
      }
    }
    return answer(session, linesOf(basket));
  }

  private String answer(HttpSession session, Object page) {
    return session.getId() + " " + json.writeValueAsString(page);
  }

  private static Lines linesOf(Basket basket) {
    Lines lines = new Lines(new ArrayList<>(), new ArrayList<>());
    basket.show(lines);
    return lines;
  }

  /** A plain JVM has lost its sessions at its start. */
  private static Basket basket(HttpSession session, int customer) {
    if (session.getAttribute("basket") instanceof Basket basket) {
      return basket;
    }
    Basket basket = new Basket(profileOf(customer));
    session.setAttribute("basket", basket);
    return basket;
  }

  private static Profile profileOf(int customer) {
    LocalDateTime day = LocalDate.of(2027, 1, 1).atStartOfDay().plusHours(customer);
    return new Profile(
        customer,
        "Customer " + customer,
        customer + "@example.com",
        List.of(new Passenger("Passenger " + customer, day.toLocalDate(), Optional.of("young"))),
        IntStream.range(0, JOURNEYS)
            .mapToObj(i -> journey(customer + i, day.plusDays(i)))
            .toList());
  }

  private static Journey journey(int number, LocalDateTime departs) {
    return new Journey(
        "R" + number,
        "Alderbrook",
        "Dunmere",
        "IC" + number % 900,
        "Window seat",
        departs,
        Duration.ofMinutes(70 + number % 50),
        BigDecimal.valueOf(3990 + number % 500, 2));
  }
}
