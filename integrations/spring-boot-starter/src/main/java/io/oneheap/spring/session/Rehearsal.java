package io.oneheap.spring.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.springframework.session.FindByIndexNameSessionRepository.PRINCIPAL_NAME_INDEX_NAME;

import io.oneheap.Heap;
import io.oneheap.spring.stored.StoredSession;
import io.oneheap.spring.stored.sample.Cart;
import io.oneheap.spring.stored.sample.Stock;
import io.oneheap.spring.support.Chores;
import io.oneheap.spring.warmup.Practice;
import jakarta.servlet.ServletContext;
import jakarta.servlet.ServletException;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpSession;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.springframework.aop.support.AopUtils;
import org.springframework.session.UuidSessionIdGenerator;
import org.springframework.session.web.http.CookieHttpSessionIdResolver;

/**
 * Made-up visitors, whose requests take the same path through OneHeap as real ones, and so get it
 * compiled. They have a store of their own that no root reaches. None of the application's code
 * runs for them, and all that they make is garbage, even if the node dies. Thread-safe.
 */
final class Rehearsal implements Practice {
  /** A smaller site has too few requests to fall behind, or is a developer's or a test's. */
  private static final int FEWEST_SESSIONS = 500;

  /** A real session is read for every so many requests, up to that fewest. */
  private static final int REQUESTS_FOR_A_REAL_SESSION = 16;

  private static final int VISITORS = 64;
  private static final int STOCKS = 200;
  private static final Duration TIMEOUT = Duration.ofMinutes(30);

  private final ServletContext context = RehearsedRequest.blank(ServletContext.class);
  private final AtomicReferenceArray<String> sessionIds = new AtomicReferenceArray<>(VISITORS);
  private final Chores chores;
  private final Heap heap = Heap.connect(); // Not the bean, which a program may have wrapped.
  private final Store real;
  private final Queue<StoredSession> unread;
  private final OneHeapSessionFilter filter;
  private final Map<Integer, Stock> stocks;

  static Optional<Rehearsal> ifWorthwhile(Store real) {
    if (real.hooks().percentFull() > 0 || real.table().count() < FEWEST_SESSIONS) {
      return Optional.empty();
    }
    Chores chores = new Chores("oneheap-rehearsal");
    try {
      return Optional.of(new Rehearsal(real, chores));
    } catch (RuntimeException e) {
      chores.close();
      throw e;
    }
  }

  private Rehearsal(Store real, Chores chores) {
    this.chores = chores;
    this.real = real;
    unread = new ConcurrentLinkedQueue<>(real.table().stream().limit(FEWEST_SESSIONS).toList());
    Heap scratch = withoutRoots(heap);
    String name = "rehearsal " + UUID.randomUUID();
    SessionEvents unheard = new SessionEvents(null, () -> context, List::of);
    Store store =
        Store.openWithoutOutput(
            scratch,
            name,
            chores,
            TIMEOUT,
            real.copier(),
            List.of(),
            UuidSessionIdGenerator.getInstance(),
            unheard,
            TIMEOUT);
    filter =
        new OneHeapSessionFilter(
            store,
            new CookieHttpSessionIdResolver(),
            new UnlockedPaths(List.of()),
            WaitingRoom.MOST_WAITING);
    stocks = scratch.root(name, Stock::newTable);
  }

  /** Returns a view of the heap that removes each root as soon as it has made it. */
  private static Heap withoutRoots(Heap heap) {
    return (Heap)
        Proxy.newProxyInstance(
            Heap.class.getClassLoader(),
            new Class<?>[] {Heap.class},
            (self, method, arguments) -> {
              Object result = AopUtils.invokeJoinpointUsingReflection(heap, method, arguments);
              if (method.getName().equals("root")) {
                heap.removeRoot((String) arguments[0]);
              }
              return result;
            });
  }

  @Override
  public boolean isOvertaken() {
    return real.visits().hasCustomers;
  }

  @Override
  public void close() {
    chores.close();
  }

  /** Only a real session has the application's classes, and has yet to come to this node. */
  private void readRealSession() {
    StoredSession stored = unread.poll();
    try {
      if (stored != null) {
        real.hooks().preload(stored);
      }
    } catch (RuntimeException | LinkageError e) {
      unread.clear(); // Another release may have stored them. Their own requests will tell.
    }
  }

  @Override
  public void play(boolean mayLoadClasses) {
    if (mayLoadClasses && ThreadLocalRandom.current().nextInt(REQUESTS_FOR_A_REAL_SESSION) == 0) {
      readRealSession();
    }
    try {
      visit(ThreadLocalRandom.current().nextInt(VISITORS));
    } catch (IOException | ServletException e) {
      throw new IllegalStateException(e);
    }
  }

  private void visit(int visitor) throws IOException, ServletException {
    RehearsedRequest arrived = new RehearsedRequest(context, "" + sessionIds.get(visitor));
    filter.doFilter(
        arrived,
        arrived.response(),
        (request, response) -> {
          byte[] page = serve((HttpServletRequest) request, visitor).getBytes(UTF_8);
          response.setContentLength(page.length);
          response.getOutputStream().write(page);
          response.flushBuffer();
        });
  }

  private String serve(HttpServletRequest request, int visitor) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    int number = random.nextInt(1 << 20);
    HttpSession session = request.getSession();
    if (session.isNew()) {
      session.setAttribute(PRINCIPAL_NAME_INDEX_NAME, "visitor " + number);
      session.setAttribute("cart", new Cart(number));
      sessionIds.set(visitor, session.getId());
    }
    Cart cart = (Cart) requireNonNull(session.getAttribute("cart"));
    String page = cart.page();
    switch (random.nextInt(10)) {
      case 0, 1, 2 -> cart.change(number);
      case 3 -> cart.reserve(stock(number), number);
      case 4 -> heap.atomically(List.of(stock(number)), () -> cart.reserve(stock(number), number));
      case 5, 6 -> page += stock(number).page();
      case 7 -> leave(session, visitor, number);
      default -> {}
    }
    return page;
  }

  private Stock stock(int number) {
    return stocks.computeIfAbsent(number % STOCKS, unused -> new Stock());
  }

  private void leave(HttpSession session, int visitor, int number) {
    sessionIds.set(visitor, "");
    if (number % 2 == 0) {
      session.invalidate();
    }
  }
}
