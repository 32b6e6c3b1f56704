package com.example.site;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.example.site.Site.Cart;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.oneheap.Heap;
import io.oneheap.NodeStatistics;
import io.oneheap.UnlockedWriteException;
import io.oneheap.spring.session.OneHeapSessionRepository;
import jakarta.servlet.AsyncContext;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpSession;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.springframework.boot.autoconfigure.condition.ConditionalOnBooleanProperty;
import org.springframework.boot.availability.ApplicationAvailability;
import org.springframework.boot.health.contributor.HealthIndicator;
import org.springframework.util.LinkedMultiValueMap;
import org.springframework.util.MultiValueMap;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;

/** Lets tests look behind the pages. */
@RestController
@ConditionalOnBooleanProperty(name = "oneheap.enabled", matchIfMissing = true)
class Probes {
  /** A frame's header, and then the node's highest stamp and the question, in 8 bytes each. */
  private static final int CATCH_UP_BYTES = 4 + 8 + 8;

  private static final String CART = "scopedTarget.cart";

  private final Heap heap;
  private final OneHeapSessionRepository sessions;
  private final HealthIndicator health;
  private final ApplicationAvailability availability;
  private final MeterRegistry meters = new SimpleMeterRegistry();
  private final Semaphore gate = new Semaphore(0);
  private volatile String verdict;

  Probes(
      Heap heap,
      OneHeapSessionRepository sessions,
      HealthIndicator oneheapHealthIndicator,
      ApplicationAvailability availability,
      List<MeterBinder> metrics) {
    this.availability = availability;
    metrics.forEach(each -> each.bindTo(meters)); // As the Actuator does with every such bean.
    this.heap = heap;
    this.sessions = sessions;
    this.health = oneheapHealthIndicator;
  }

  @GetMapping("/sent")
  long sent() {
    return heap.statistics().bytesSent();
  }

  /** On several stripes, a read after a save also asks its stripe to catch up. */
  @GetMapping("/sentForChanges")
  long sentForChanges() {
    NodeStatistics statistics = heap.statistics();
    return statistics.bytesSent() - CATCH_UP_BYTES * statistics.catchUps();
  }

  /** Counts this node's saves, its waits for a write grant, and its fetches. */
  @GetMapping("/costs")
  String costs() {
    NodeStatistics now = heap.statistics();
    return now.batches() + " " + now.grants() + " " + now.faults() + " " + now.lockWaits().count();
  }

  /** Pretends that a session has been idle. */
  @GetMapping("/age")
  void age(String id, int seconds) {
    sessions.findById(id).setLastAccessedTime(Instant.now().minusSeconds(seconds));
  }

  @GetMapping("/wallClock")
  long wallClock() {
    return System.currentTimeMillis();
  }

  @GetMapping("/meter")
  long meter(String named) {
    return (long)
        meters.get(named).meters().stream()
            .mapToDouble(each -> each.measure().iterator().next().getValue())
            .sum();
  }

  @GetMapping("/events")
  long events(String named) {
    return Site.EVENTS.getOrDefault(named, new LongAdder()).sum();
  }

  /** The heap frees an object only once this JVM has, which a quiet one may put off. */
  @GetMapping("/collect")
  void collect() {
    System.gc();
  }

  @GetMapping("/health")
  String health() {
    return health.health().getStatus().getCode();
  }

  @GetMapping("/readiness")
  String readiness() {
    return availability.getReadinessState().name();
  }

  @GetMapping("/heard")
  String heard() {
    return Site.EVENTS.keySet().toString();
  }

  @GetMapping("/liveness")
  String liveness() {
    return availability.getLivenessState() + " " + health.health().getDetails();
  }

  @GetMapping("/sessions")
  String sessionsOf(String name) {
    return new TreeSet<>(sessions.findByPrincipalName(name).keySet()).toString();
  }

  @GetMapping("/exists")
  boolean exists(String id) {
    return sessions.findById(id) != null;
  }

  @GetMapping("/streamed")
  String streamed(String id) {
    return sessions.stream()
        .filter(each -> each.getId().equals(id))
        .map(each -> each.<Cart>getAttribute(CART).count())
        .toList()
        .toString();
  }

  @GetMapping("/counted")
  long counted() {
    return sessions.count();
  }

  @GetMapping("/accessed")
  String accessed(String id) {
    return sessions.findById(id).getLastAccessedTime().toString();
  }

  @GetMapping("/delete")
  void delete(String id) {
    sessions.deleteById(id);
  }

  @GetMapping("/crowd")
  void crowd(int size) {
    Runnable join = () -> sessions.createSession().setAttribute("line", new Site.Line());
    ForkJoinPool pool = new ForkJoinPool(64);
    pool.submit(() -> IntStream.range(0, size).parallel().forEach(any -> join.run())).join();
    pool.shutdown();
  }

  /** Commits the response in one way, and notes whether the last change was saved by then. */
  @GetMapping("/commit")
  void commit(HttpServletRequest request, HttpServletResponse response, String by)
      throws IOException {
    HttpSession session = request.getSession();
    Cart cart = (Cart) session.getAttribute(CART);
    response.setCharacterEncoding("UTF-8");
    cart.increment();
    switch (by) {
      case "flushBuffer" -> response.flushBuffer();
      case "flush" -> response.getWriter().flush();
      case "close" -> response.getOutputStream().close();
      case "redirect" -> response.sendRedirect("/count");
      case "seeOther" -> response.sendRedirect("/count", 303);
      case "error" -> response.sendError(404);
      case "length" -> {
        response.setContentLength(3);
        response.getOutputStream().write(new byte[3]);
      }
      case "bytes", "printf" -> {
        while (!response.isCommitted()) {
          cart.increment();
          if (by.equals("bytes")) {
            response.getOutputStream().write(new byte[1000]);
          } else {
            response.getWriter().printf("%s", "€".repeat(1000));
          }
        }
      }
      case "secondFlush" -> {
        response.flushBuffer();
        cart.increment();
        response.flushBuffer();
      }
      default -> response.getWriter().print("Too short to commit");
    }
    int saved = askSavedCount(request, session.getId());
    verdict = "committed " + response.isCommitted() + ", saved " + (saved == cart.count());
  }

  /** Asks over HTTP, since a task of this thread would see its unsaved changes too. */
  private static int askSavedCount(HttpServletRequest request, String id) throws IOException {
    URI page = URI.create(request.getRequestURL().toString()).resolve("/savedCount?id=" + id);
    try (InputStream answer = page.toURL().openStream()) {
      return Integer.parseInt(new String(answer.readAllBytes(), US_ASCII));
    }
  }

  @GetMapping("/savedCount")
  int savedCount(String id) {
    return heap.snapshot(() -> sessions.findById(id).<Cart>getAttribute(CART).count());
  }

  /** Takes the session's lock, so it waits for the end of the request above. */
  @GetMapping("/verdict")
  String verdict(HttpSession session) {
    return verdict;
  }

  @GetMapping("/helpers")
  String helpers(HttpSession session) {
    Cart cart = (Cart) session.getAttribute(CART);
    int before = heap.snapshot(cart::count);
    cart.increment();
    return before + " " + CompletableFuture.supplyAsync(cart::count).join();
  }

  @GetMapping("/hold")
  void hold(HttpSession session, HttpServletResponse response) throws IOException {
    response.flushBuffer();
    gate.acquireUninterruptibly();
  }

  @GetMapping("/linger")
  String linger(HttpSession session) {
    gate.acquireUninterruptibly();
    return session.getId();
  }

  @GetMapping("/flushIn")
  void flushIn(HttpSession session, HttpServletResponse response, String in) throws IOException {
    PrintWriter out = response.getWriter();
    Supplier<Boolean> flush =
        () -> {
          out.flush();
          return response.isCommitted();
        };
    List<Object> cart = List.of(session.getAttribute(CART));
    out.print(in.equals("snapshot") ? heap.snapshot(flush) : heap.atomically(cart, flush));
  }

  @GetMapping("/later")
  Callable<String> later(HttpSession session) {
    Cart cart = (Cart) session.getAttribute(CART);
    cart.increment();
    return () -> {
      int seen = cart.count();
      Site.note("waiting " + session.getId());
      gate.acquire();
      try {
        return "unlocked write " + cart.increment();
      } catch (UnlockedWriteException expected) {
        return seen + " " + sessions.withLock(session.getId(), locked -> cart.increment());
      }
    };
  }

  /** Waits, and then tells all that it can learn about its session's id. */
  @GetMapping("/poll")
  Callable<String> poll(HttpServletRequest request, HttpSession session, String then) {
    return () -> {
      Site.note("polling " + session.getId());
      gate.acquire();
      return switch (then) {
        case "fail" -> throw new IllegalStateException("Expected by the test");
        case "rotate" -> request.changeSessionId();
        default -> session.getId() + " " + request.getSession(false);
      };
    };
  }

  @GetMapping("/bareAsync")
  void bareAsync(HttpServletRequest request) throws IOException {
    AsyncContext async = request.startAsync();
    HttpSession session = ((HttpServletRequest) async.getRequest()).getSession();
    async.getResponse().getWriter().print(session.getId());
    async.complete();
  }

  /** Stores objects of a class that only this node has, as a shared one and inside a copy. */
  @GetMapping("/retired")
  void retired(HttpSession session, String classes) throws Exception {
    URL[] path = {Path.of(classes).toUri().toURL()};
    Class<?> type = new URLClassLoader(path).loadClass("com.example.site.Retired");
    MultiValueMap<String, Object> copied = new LinkedMultiValueMap<>();
    copied.add("all", type.getConstructor().newInstance());
    session.setAttribute("tags", copied);
    session.setAttribute("list", List.of("1A", type.getConstructor().newInstance()));
    for (String name : new String[] {"replaced", "removed", "kept"}) {
      session.setAttribute(name, type.getConstructor().newInstance());
    }
  }

  @GetMapping("/tagLater")
  Callable<String> tagLater(HttpSession session) {
    MultiValueMap<String, Object> tags = sessionAttribute(session, "tags");
    return () -> {
      Site.note("waiting " + session.getId());
      gate.acquire();
      tags.add("all", "late");
      return "done";
    };
  }

  @SuppressWarnings("unchecked")
  private static <T> T sessionAttribute(HttpSession session, String name) {
    return (T) session.getAttribute(name);
  }

  @GetMapping("/release")
  void release() {
    gate.release();
  }
}
