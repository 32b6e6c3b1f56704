package com.example.sale;

import com.example.unwatched.Payments;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.oneheap.Heap;
import io.oneheap.LockBusyException;
import io.oneheap.spring.output.ContainerPool;
import jakarta.servlet.Filter;
import jakarta.servlet.http.Cookie;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpSession;
import java.io.IOException;
import java.io.Serializable;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.apache.tomcat.util.threads.ThreadPoolExecutor;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.boot.web.servlet.FilterRegistrationBean;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.core.Ordered;
import org.springframework.http.ResponseEntity;
import org.springframework.security.config.annotation.web.builders.HttpSecurity;
import org.springframework.security.web.SecurityFilterChain;
import org.springframework.validation.annotation.Validated;
import org.springframework.web.bind.annotation.ExceptionHandler;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;

/** Sells seats, also on a train that more customers want than it can serve. */
@SpringBootApplication
@RestController
@Import(Payments.class)
public class SaleSite {
  private static final Semaphore GATE = new Semaphore(0);

  private final Heap heap;
  private final Map<String, Train> trains;
  private final MeterRegistry meters = new SimpleMeterRegistry();

  static final class Train {
    int sold;
  }

  static final class Cart implements Serializable {
    int asked;
    int seats;
  }

  SaleSite(Heap heap, List<MeterBinder> binders) {
    this.heap = heap;
    this.trains = heap.root("trains", ConcurrentHashMap::new);
    binders.forEach(binder -> binder.bindTo(meters));
  }

  public static void main(String[] arguments) {
    SpringApplication.run(SaleSite.class, arguments);
  }

  @Bean
  static SecurityFilterChain security(HttpSecurity http) {
    return http.authorizeHttpRequests(pages -> pages.anyRequest().permitAll()).build();
  }

  /** Setting a cookie and passing a request on are calls into a library too, but have no effect. */
  @Bean
  static Filter ownFilter() {
    return (request, response, chain) -> {
      if (request.getParameter("filterPays") != null) {
        Payments.charge();
      } else if (request.getParameter("token") != null) {
        ((HttpServletResponse) response).addCookie(new Cookie("token", "next"));
        if (request.getParameter("token").equals("noted")) {
          cart(((HttpServletRequest) request).getSession(), "cart").asked++;
        }
      }
      chain.doFilter(request, response);
    };
  }

  @Bean
  static FilterRegistrationBean<Filter> firstFilter() {
    Filter paying =
        (request, response, chain) -> {
          if (request.getParameter("firstFilterPays") != null) {
            Payments.charge();
          }
          chain.doFilter(request, response);
        };
    FilterRegistrationBean<Filter> first = new FilterRegistrationBean<>(paying);
    first.setOrder(Ordered.HIGHEST_PRECEDENCE + 1);
    return first;
  }

  /** As many applications do, it turns every failure into a page. */
  @ExceptionHandler
  ResponseEntity<String> failed(RuntimeException e, HttpServletRequest request) {
    if (request.getParameter("handled") == null) {
      throw e;
    }
    return ResponseEntity.internalServerError().body(e.toString());
  }

  private static Cart cart(HttpSession session, String name) {
    return (Cart) session.getAttribute(name);
  }

  @GetMapping("/open")
  void open(String train) {
    trains.put(train, new Train());
  }

  @GetMapping("/begin")
  void begin(HttpSession session) {
    session.setAttribute("cart", new Cart());
    session.setAttribute("copy", new Cart());
  }

  @GetMapping("/end")
  void end(HttpSession session) {
    session.invalidate();
  }

  @GetMapping("/book")
  int book(HttpSession session, String train, Long millis) throws InterruptedException {
    Cart cart = cart(session, "cart");
    cart.asked++;
    Train chosen = trains.get(train);
    synchronized (chosen) {
      if (millis != null) {
        Thread.sleep(millis);
      }
      cart.seats++;
      return ++chosen.sold;
    }
  }

  /** One of a page's slow parts, which takes no lock but its session's. */
  @GetMapping("/part")
  void part(HttpSession session) throws InterruptedException {
    Thread.sleep(400);
  }

  @GetMapping("/mostThreads")
  int mostThreads(HttpServletRequest request) {
    return ((ThreadPoolExecutor) ContainerPool.of(request).pool()).getMaximumPoolSize();
  }

  @GetMapping("/bookSoon")
  int bookSoon(HttpSession session, String train) {
    Cart cart = cart(session, "cart");
    cart.asked++;
    cart(session, "copy").asked++;
    Train chosen = trains.get(train);
    return heap.atomically(List.of(chosen), Duration.ofMillis(50), () -> ++chosen.sold);
  }

  @GetMapping({"/bookAsGuest", "/unwatchedFirst/book"})
  public int bookAsGuest(String train) {
    Train chosen = trains.get(train);
    return heap.atomically(List.of(chosen), () -> ++chosen.sold);
  }

  /** The payment is a call on a socket, made under no lock if the request has no cookie. */
  @GetMapping("/pay")
  int pay(HttpServletRequest request, String train, boolean soon) throws IOException {
    new Socket(InetAddress.getLoopbackAddress(), request.getLocalPort()).close();
    return soon ? bookSoon(request.getSession(), train) : bookAsGuest(train);
  }

  /** It sells a ticket with no seat if the train is busy. */
  @GetMapping("/payAnyway")
  String payAnyway(HttpSession session, String train, boolean timed) {
    Train chosen = trains.get(train);
    String ticket;
    try {
      ticket =
          "seat "
              + (timed
                  ? heap.atomically(List.of(chosen), Duration.ofMinutes(1), () -> ++chosen.sold)
                  : bookAsGuest(train));
    } catch (LockBusyException busy) {
      ticket = "no seat";
    }
    Payments.charge();
    cart(session, "cart").asked++;
    return ticket;
  }

  /** Its task books, and ends once a request waits in {@link #block} on this node. */
  @GetMapping("/bookLater")
  Callable<Integer> bookLater(String train) {
    return () -> {
      int seat = bookAsGuest(train);
      while (!isBlocked()) {
        Thread.sleep(10);
      }
      return seat;
    };
  }

  @GetMapping("/bookFromCookie")
  int bookFromCookie(HttpServletResponse response, String train) {
    response.addHeader("Set-Cookie", "cart=; Max-Age=0");
    return bookAsGuest(train);
  }

  @GetMapping("/bookWithReceipt")
  int bookWithReceipt(@RequestParam("card") Payments.Receipt receipt, String train) {
    return bookAsGuest(train);
  }

  @GetMapping("/bookWithForm")
  int bookWithForm(Payments.Form form, String train) {
    return bookAsGuest(train);
  }

  record Order(String train) {}

  @GetMapping("/bookChecked")
  int bookChecked(@Validated Order order) {
    return bookAsGuest(order.train);
  }

  @GetMapping("/usePermit")
  int usePermit(String train, boolean frees) throws InterruptedException {
    Semaphore places = heap.permits("places", 10);
    if (frees) {
      places.release();
    } else {
      places.acquire();
    }
    return heap.atomically(List.of(trains.get(train)), Duration.ofMillis(50), () -> 0);
  }

  @GetMapping("/saveFirst")
  int saveFirst(String train, String first) {
    bookAsGuest(first);
    return bookAsGuest(train);
  }

  /** Keeps the train's lock, and the session's, until {@link #release}. */
  @GetMapping("/block")
  void block(String train) {
    synchronized (trains.get(train)) {
      GATE.acquireUninterruptibly();
    }
  }

  @GetMapping("/blocked")
  boolean isBlocked() {
    return GATE.hasQueuedThreads();
  }

  @GetMapping("/release")
  void release() {
    GATE.release();
  }

  @GetMapping("/meter")
  long meter(String name) {
    return (long) meters.get("oneheap.node." + name).meter().measure().iterator().next().getValue();
  }

  @GetMapping({"/cart", "/view/cart"})
  String show(HttpServletRequest request) {
    HttpSession session = request.getSession(false);
    if (session == null) {
      return "no session";
    }
    Cart cart = cart(session, "cart");
    session.setAttribute("cart", cart); // As Spring does with a session-scoped bean.
    return "asked %d and %d, got %d".formatted(cart.asked, cart(session, "copy").asked, cart.seats);
  }

  @GetMapping("/view/sold")
  int sold(String train) {
    Train chosen = trains.get(train);
    synchronized (chosen) {
      return chosen.sold;
    }
  }

  @GetMapping("/view/change")
  String change(HttpServletRequest request, String how) {
    HttpSession session = request.getSession();
    switch (how) {
      case "set" -> session.setAttribute("cart", new Cart());
      case "remove" -> session.removeAttribute("cart");
      case "end" -> session.invalidate();
      case "id" -> request.changeSessionId();
      case "timeout" -> session.setMaxInactiveInterval(1);
      default -> cart(session, how).asked++;
    }
    return "changed";
  }
}
