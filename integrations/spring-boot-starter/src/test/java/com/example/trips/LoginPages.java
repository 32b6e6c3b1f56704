package com.example.trips;

import static com.example.trips.TripSite.note;
import static com.example.trips.TripSite.pause;

import io.oneheap.spring.session.OneHeapSession;
import io.oneheap.spring.session.OneHeapSessionRepository;
import jakarta.annotation.PreDestroy;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpSession;
import java.io.Serializable;
import java.security.Principal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.springframework.context.annotation.Bean;
import org.springframework.context.event.EventListener;
import org.springframework.security.authentication.AbstractAuthenticationToken;
import org.springframework.security.authentication.UsernamePasswordAuthenticationToken;
import org.springframework.security.authentication.event.InteractiveAuthenticationSuccessEvent;
import org.springframework.security.config.annotation.web.builders.HttpSecurity;
import org.springframework.security.core.Authentication;
import org.springframework.security.core.context.SecurityContext;
import org.springframework.security.core.context.SecurityContextHolder;
import org.springframework.security.core.userdetails.User;
import org.springframework.security.web.SecurityFilterChain;
import org.springframework.session.events.SessionExpiredEvent;
import org.springframework.stereotype.Component;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.context.annotation.SessionScope;

/** Logins of the application's own kinds, and what it does after one. */
@RestController
class LoginPages {
  private final OneHeapSessionRepository sessions;
  private final HttpServletRequest request;
  private final Basket basket;

  LoginPages(OneHeapSessionRepository sessions, HttpServletRequest request, Basket basket) {
    this.basket = basket;
    this.sessions = sessions;
    this.request = request;
  }

  record Customer(String mail) implements Serializable {
    @Override
    public String toString() {
      return "a customer";
    }
  }

  /** Its hash differs between JVMs, since it has an enum of the JDK's. */
  record Clerk(String mail, Thread.State state) implements Serializable {}

  /** Like an entity with a lazy or cyclic part, which nothing but a limit on sessions hashes. */
  record Account(String mail) implements Serializable {
    @Override
    public boolean equals(Object other) {
      throw new UnsupportedOperationException();
    }

    @Override
    public int hashCode() {
      throw new UnsupportedOperationException();
    }

    @Override
    public String toString() {
      throw new UnsupportedOperationException();
    }
  }

  /** A principal that is shared, so a change to it leaves the login's copy as it is. */
  static final class Member implements Principal {
    String name;

    @Override
    public String getName() {
      return name;
    }
  }

  static final class OwnLogin extends AbstractAuthenticationToken {
    private final String name;
    private final Serializable principal;

    OwnLogin(String name, Serializable principal) {
      super(List.of());
      this.name = name;
      this.principal = principal;
      setAuthenticated(true);
    }

    @Override
    public String getName() {
      return name;
    }

    @Override
    public Object getPrincipal() {
      return principal;
    }

    @Override
    public Object getCredentials() {
      return null;
    }
  }

  @Bean
  static SecurityFilterChain ownLogins(HttpSecurity http) {
    return http.securityMatcher("/own/**")
        .csrf(csrf -> csrf.disable())
        .formLogin(login -> login.loginProcessingUrl("/own/login"))
        .authenticationManager(attempt -> loginOf(attempt.getName()))
        .sessionManagement(
            all ->
                all.sessionConcurrency(it -> it.maximumSessions(1).maxSessionsPreventsLogin(true)))
        .build();
  }

  @Bean
  static SecurityFilterChain unlimitedLogins(HttpSecurity http) {
    return http.securityMatcher("/unlimited/**")
        .csrf(csrf -> csrf.disable())
        .formLogin(login -> login.loginProcessingUrl("/unlimited/login"))
        .authenticationManager(it -> new OwnLogin(it.getName(), new Account(it.getName())))
        .build();
  }

  @GetMapping("/unlimited/name")
  String name(Principal login) {
    return login.getName();
  }

  private static Authentication loginOf(String name) {
    if (name.startsWith("customer")) {
      return new OwnLogin(name, new Customer(name));
    } else if (name.startsWith("clerk")) {
      return new OwnLogin(name, new Clerk(name, Thread.State.NEW));
    } else if (name.startsWith("text")) {
      return new OwnLogin(name, "number of " + name);
    }
    Member member = new Member();
    member.name = name;
    return UsernamePasswordAuthenticationToken.authenticated(member, null, List.of());
  }

  @GetMapping("/own/rename")
  void rename(HttpSession session, String to, boolean inPlace) {
    var context = SecurityContextHolder.getContext();
    if (inPlace) {
      ((Member) context.getAuthentication().getPrincipal()).name = to;
    } else {
      context.setAuthentication(
          UsernamePasswordAuthenticationToken.authenticated(
              User.withUsername(to).password("").build(), null, null));
    }
    takeSeat(session);
  }

  private static void takeSeat(HttpSession session) {
    Trip.Train train = Trip.train(session);
    synchronized (train) {
      train.free--;
    }
  }

  @Component
  @SessionScope
  static class Basket {
    private final List<String> seats = new ArrayList<>();

    List<String> add(String[] more) {
      seats.addAll(List.of(more));
      return List.copyOf(seats);
    }

    @PreDestroy
    void destroy() {
      note("destroyed " + seats);
    }
  }

  @GetMapping("/basket")
  String basket(String[] add) {
    return basket.add(add == null ? new String[0] : add).toString();
  }

  /** Marks a passed second factor, in a bean that the session has. */
  @GetMapping("/secondFactor")
  void secondFactor() {
    basket.add(new String[] {"verified"});
    request.changeSessionId();
  }

  @GetMapping("/verified")
  String verified(HttpSession session, Boolean set) {
    if (set != null) {
      session.setAttribute("verified", set);
    }
    return String.valueOf(session.getAttribute("verified"));
  }

  @GetMapping("/marks")
  @SuppressWarnings("unchecked")
  Map<String, Boolean> marks(HttpSession session) {
    if (session.getAttribute("marks") == null) {
      session.setAttribute("marks", new ConcurrentHashMap<>());
    }
    return (Map<String, Boolean>) session.getAttribute("marks");
  }

  /** The member approves a login on a phone. */
  @GetMapping("/approve")
  void approve(String name, boolean withLock) {
    for (OneHeapSession found : sessions.findByPrincipalName(name).values()) {
      if (withLock) {
        sessions.withLock(found.getId(), it -> it.<Trip.Train>getAttribute("train").free--);
      } else {
        found.setAttribute("verified", true);
      }
    }
  }

  @GetMapping("/unlocked/poll")
  void poll() {}

  @GetMapping("/names")
  String names(HttpSession session) {
    return Collections.list(session.getAttributeNames()).toString();
  }

  @EventListener
  void expired(SessionExpiredEvent event) {
    if (event.getSession().getAttribute("SPRING_SECURITY_CONTEXT") instanceof SecurityContext it) {
      note("ended of " + it.getAuthentication().getName());
    }
  }

  @GetMapping("/collect")
  void collect() {
    System.gc();
  }

  @GetMapping("/storedSessions")
  long storedSessions() {
    return sessions.count();
  }

  @GetMapping("/sessionsOf")
  int sessionsOf(String name) {
    return sessions.findByPrincipalName(name).size();
  }

  /** So many that a test's patience ends first, if each waits for a lock. */
  @GetMapping("/lookUp")
  void lookUp(String id, String name) {
    long found = IntStream.range(0, 200).filter(any -> sessions.findById(id) != null).count();
    int listed = IntStream.range(0, 200).map(any -> sessionsOf("other" + name)).sum();
    note("%s found %d and listed %d".formatted(name, found, listed));
  }

  @EventListener
  void loggedIn(InteractiveAuthenticationSuccessEvent event) {
    String name = event.getAuthentication().getName();
    switch (String.valueOf(request.getParameter("then"))) {
      case "write" -> Trip.train(request.getSession()).free--;
      case "verify" -> verified(request.getSession(), true);
      case "markInBean" -> basket.add(new String[] {"verified"});
      case "markInCopy" -> Trip.of(request.getSession()).seats.append("verified");
      case "markInMap" -> marks(request.getSession()).put("verified", true);
      case "replace" -> request.getSession().setAttribute("marks", new ArrayList<>(List.of(true)));
      case "markInTask" -> {
        Map<String, Boolean> marks = marks(request.getSession());
        CompletableFuture.runAsync(() -> marks.put("verified", true)).join();
      }
      case "block" -> takeSeat(request.getSession());
      case "list" -> note(name + " has " + sessionsOf(name));
      case "fail" -> Trip.of(request.getSession()).extra = Thread.currentThread();
      case "find" -> lookUp(request.getParameter("id"), name);
      case "findOnWorker" -> {
        String id = request.getSession().getId();
        CompletableFuture.runAsync(() -> lookUp(id, name)).join();
      }
      default -> {}
    }
    if (request.getParameter("after") != null) {
      pause(request.getParameter("after"));
    }
  }
}
