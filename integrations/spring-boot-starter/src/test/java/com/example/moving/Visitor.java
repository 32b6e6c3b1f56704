package com.example.moving;

import java.io.Serializable;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.springframework.security.authentication.UsernamePasswordAuthenticationToken;
import org.springframework.security.core.context.SecurityContextImpl;
import org.springframework.security.core.userdetails.User;
import org.springframework.security.core.userdetails.UserDetails;
import org.springframework.security.web.csrf.DefaultCsrfToken;
import org.springframework.session.Session;

/** What a visitor's session holds in the old store. */
public final class Visitor {
  private Visitor() {}

  record Line(String seat, BigDecimal price, LocalDate day, List<String> extras)
      implements Serializable {}

  static final class Basket implements Serializable {
    final List<Line> lines = new ArrayList<>();
    final List<Line> view = Collections.unmodifiableList(lines);
    final Map<String, Set<Basket>> owners = new HashMap<>();
    final Map<DayOfWeek, List<String>> days = new EnumMap<>(DayOfWeek.class);
    final Set<String> searches = new TreeSet<>(Comparator.reverseOrder());
    final AtomicInteger changes = new AtomicInteger();

    void add(String seat) {
      lines.add(new Line(seat, BigDecimal.TEN, LocalDate.EPOCH, new ArrayList<>(List.of("tea"))));
      searches.add(seat);
      changes.incrementAndGet();
    }

    @Override
    public String toString() {
      boolean isOwn = owners.get("all").contains(this);
      return view.stream().map(Line::seat).toList() + " " + searches + " " + days + " " + isOwn;
    }
  }

  /** Returns one of each further kind that can be shared, around a list that must be replaced. */
  static ArrayList<Object> allKinds() {
    List<String> seats = new ArrayList<>(List.of("4C"));
    Set<String> keys = ConcurrentHashMap.newKeySet();
    keys.add("4C");
    return new ArrayList<>(
        List.of(
            keys,
            Set.of(seats),
            Map.of("out", seats),
            Collections.singleton(seats),
            Collections.singletonList(seats),
            Collections.singletonMap("out", seats),
            Collections.synchronizedList(seats),
            Collections.synchronizedMap(new HashMap<>(Map.of("out", seats))),
            Collections.unmodifiableSortedSet(new TreeSet<>(seats)),
            new ConcurrentLinkedQueue<>(List.of(seats)),
            new ArrayBlockingQueue<>(2, false, List.of(seats)),
            new LinkedBlockingQueue<>(seats),
            new PriorityBlockingQueue<>(seats),
            new AbstractMap.SimpleEntry<>("out", seats),
            new AtomicReference<>(seats)));
  }

  /** Every second visitor is logged in, and each user has two sessions. */
  public static void fill(Session session, int number) {
    Basket basket = new Basket();
    List.of("1A", "1B", "1C").forEach(basket::add);
    basket.owners.put("all", new HashSet<>(Set.of(basket)));
    basket.days.put(DayOfWeek.MONDAY, new ArrayList<>(List.of("early")));
    session.setAttribute("basket", basket);
    session.setAttribute(
        "org.springframework.security.web.csrf.HttpSessionCsrfTokenRepository.CSRF_TOKEN",
        new DefaultCsrfToken("X-CSRF-TOKEN", "_csrf", "token" + number));
    if (number % 2 == 0) {
      UserDetails user = User.withUsername("user" + number / 4).password("").roles("USER").build();
      session.setAttribute(
          "SPRING_SECURITY_CONTEXT",
          new SecurityContextImpl(
              UsernamePasswordAuthenticationToken.authenticated(
                  user, null, user.getAuthorities())));
    }
  }
}
