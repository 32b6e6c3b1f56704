package com.example.moving;

import com.example.moving.Visitor.Basket;
import io.oneheap.spring.session.ImportResult;
import io.oneheap.spring.session.OneHeapSessionRepository;
import jakarta.servlet.http.HttpServletRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.Vector;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.context.annotation.Bean;
import org.springframework.context.event.EventListener;
import org.springframework.security.config.annotation.web.builders.HttpSecurity;
import org.springframework.security.web.SecurityFilterChain;
import org.springframework.session.MapSession;
import org.springframework.session.Session;
import org.springframework.session.events.SessionExpiredEvent;
import org.springframework.util.SerializationUtils;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;

/** Takes over the sessions of a store that serializes them. An id is a kind and a number. */
@SpringBootApplication
@RestController
public class MovingSite {
  public static final Instant CREATED = Instant.parse("2020-02-02T02:02:02Z");

  private final OneHeapSessionRepository sessions;
  private final Instant started = Instant.ofEpochMilli(System.currentTimeMillis());
  private final Set<String> expired = ConcurrentHashMap.newKeySet();
  private final Set<String> loggedOut = ConcurrentHashMap.newKeySet();

  MovingSite(OneHeapSessionRepository sessions) {
    this.sessions = sessions;
  }

  public static void main(String[] arguments) {
    SpringApplication.run(MovingSite.class, arguments);
  }

  @Bean
  static SecurityFilterChain security(HttpSecurity http) {
    return http.authorizeHttpRequests(pages -> pages.anyRequest().permitAll()).build();
  }

  private Session oldSession(String id) {
    int number = Integer.parseInt(id.split("-")[1]);
    MapSession session = new MapSession(id);
    session.setCreationTime(CREATED);
    session.setLastAccessedTime(started.minusSeconds(number % 1200));
    session.setMaxInactiveInterval(Duration.ofHours(1));
    Visitor.fill(session, number);
    switch (id.split("-")[0]) {
      case "expired" -> session.setLastAccessedTime(CREATED);
      case "brief" -> {
        session.setLastAccessedTime(Instant.now());
        session.setMaxInactiveInterval(Duration.ofSeconds(5));
      }
      case "recent" -> session.setLastAccessedTime(Instant.now());
      case "endless" -> session.setMaxInactiveInterval(Duration.ofSeconds(-1));
      case "odd" -> session.setAttribute("legacy", new Vector<>());
      case "mixed" -> {
        session.setAttribute("kinds", Visitor.allKinds());
        session.setAttribute("locks", List.of(new ReentrantLock(), new Semaphore(1)));
      }
      case "garbled" -> throw new IllegalStateException("Cannot deserialize");
      default -> {}
    }
    return id.startsWith("missing") || loggedOut.contains(id)
        ? null
        : SerializationUtils.clone(session);
  }

  @GetMapping("/import")
  String importSome(String[] ids) {
    ImportResult result = sessions.importSessions(Stream.of(ids), this::oldSession);
    return result + " " + result.refusals();
  }

  @GetMapping("/importAll")
  String importAll(String kind, int count) {
    try {
      Stream<String> ids = IntStream.range(0, count).mapToObj(number -> kind + "-" + number);
      return sessions.importSessions(ids, this::oldSession).toString();
    } catch (RuntimeException e) {
      return e.toString();
    }
  }

  @GetMapping("/logOutInOldStore")
  void logOutInOldStore(String[] ids) {
    loggedOut.addAll(List.of(ids));
  }

  @GetMapping("/hasAllKinds")
  boolean hasAllKinds(HttpServletRequest request) {
    return request
        .getSession()
        .getAttribute("kinds")
        .toString()
        .equals(Visitor.allKinds().toString());
  }

  @GetMapping("/forget")
  void forget() {
    sessions.forgetImports();
  }

  @GetMapping("/count")
  long count() {
    return sessions.count();
  }

  /** Counts the sessions that have their basket, and are listed under their user if any. */
  @GetMapping("/whole")
  long whole() {
    return sessions.stream().toList().parallelStream().filter(this::isWhole).count();
  }

  private boolean isWhole(Session session) {
    int number = Integer.parseInt(session.getId().split("-")[1]);
    return session.<Basket>getRequiredAttribute("basket").lines.size() >= 3
        && (number % 2 == 1 || ofUser("user" + number / 4).contains(session.getId()));
  }

  @GetMapping("/ofUser")
  Set<String> ofUser(String name) {
    return new TreeSet<>(sessions.findByPrincipalName(name).keySet());
  }

  @GetMapping("/times")
  String times(String id) {
    Session session = sessions.findById(id);
    Duration idle = Duration.between(session.getLastAccessedTime(), started);
    return session.getCreationTime() + " " + idle + " " + session.getMaxInactiveInterval();
  }

  @EventListener
  void onExpiry(SessionExpiredEvent event) {
    expired.add(event.getSessionId());
  }

  @GetMapping("/expired")
  Set<String> expired() {
    return expired;
  }

  @GetMapping("/basket")
  String basket(HttpServletRequest request, String add) {
    if (request.getSession(false) == null) {
      return "no session";
    }
    Basket basket = (Basket) request.getSession().getAttribute("basket");
    if (add != null) {
      basket.add(add);
    }
    return request.getRemoteUser() + " " + basket;
  }

  @GetMapping("/end")
  void end(HttpServletRequest request) {
    request.getSession().invalidate();
  }

  @GetMapping("/rename")
  void rename(HttpServletRequest request) {
    request.changeSessionId();
  }
}
