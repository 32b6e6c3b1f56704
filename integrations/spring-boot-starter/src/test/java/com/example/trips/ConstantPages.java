package com.example.trips;

import static java.util.Collections.unmodifiableList;

import io.oneheap.UnshareableException;
import jakarta.servlet.http.HttpSession;
import java.io.Serializable;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Date;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import org.springframework.security.core.authority.AuthorityUtils;
import org.springframework.security.core.authority.SimpleGrantedAuthority;
import org.springframework.security.core.userdetails.User;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;

/** Stores static constants, each with one kind of part. */
@RestController
@SuppressWarnings({"JavaUtilDate", "unused"})
class ConstantPages {
  static final class Holder implements Serializable {
    final Object part;

    Holder(Object part) {
      this.part = part;
    }
  }

  static final class Seat implements Serializable {
    boolean sold;
  }

  /** It is not {@code Serializable}, so it can only be shared. */
  static final class Berth {
    boolean sold;
  }

  record Named(String name, Object part) {}

  static final Holder SEATS_IN_VIEW = new Holder(view(new Seat()));
  static final Holder SEATS_IN_MAP_VIEW =
      new Holder(Collections.unmodifiableMap(new HashMap<>(Map.of("1A", view(new Seat())))));
  static final Holder BERTHS_IN_VIEW = new Holder(view(new Named("1A", new Berth())));
  static final Holder SEAT_AMONG_ROLES =
      new Holder(new ArrayList<>(List.of(new SimpleGrantedAuthority("GUEST"), new Seat())));
  static final Holder COUNTER = new Holder(new AtomicInteger());
  static final Holder QUEUE = new Holder(new PriorityQueue<String>());
  static final Holder SYNCHRONIZED = new Holder(Collections.synchronizedList(new ArrayList<>()));

  static final Holder VALUES_IN_VIEW =
      new Holder(view("guest", Instant.EPOCH, BigDecimal.TEN, new Named("1A", view("window"))));
  static final Holder SORTED_VIEW =
      new Holder(Collections.unmodifiableSortedSet(new TreeSet<>(Set.of("guest"))));
  static final Holder DAYS = new Holder(EnumSet.of(DayOfWeek.MONDAY));
  static final Holder ROLES = new Holder(AuthorityUtils.createAuthorityList("GUEST"));
  static final Holder USER =
      new Holder(User.withUsername("guest").password("none").roles("GUEST").build());

  static final Holder NO_ROLES = new Holder(AuthorityUtils.createAuthorityList());
  static final Holder AS_LIST = new Holder(Arrays.asList("guest"));
  static final Holder LIST = new Holder(new ArrayList<>(List.of("guest")));
  static final Holder ARRAY = new Holder(new String[] {"guest"});
  static final Holder DATE = new Holder(new Date(0));

  private static List<Object> view(Object... elements) {
    return unmodifiableList(new ArrayList<>(List.of(elements)));
  }

  private static Holder constant(String name) throws ReflectiveOperationException {
    return (Holder) ConstantPages.class.getDeclaredField(name).get(null);
  }

  @GetMapping("/constant/store")
  String store(HttpSession session, String name) throws ReflectiveOperationException {
    try {
      session.setAttribute("constant", constant(name));
      return "stored";
    } catch (UnshareableException e) {
      return e.getMessage();
    }
  }

  @GetMapping("/constant/isAlike")
  boolean isAlike(HttpSession session, String name) throws ReflectiveOperationException {
    return constant(name).part.equals(((Holder) session.getAttribute("constant")).part);
  }
}
