package promises.web;

import io.oneheap.Heap;
import io.oneheap.spring.session.OneHeapSessionRepository;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpSession;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.function.Function;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RestController;

/**
 * A web node: an ordinary Spring Boot application, with no lock of its own. Answers are one line.
 */
@SpringBootApplication(proxyBeanMethods = false)
@RestController
public class Site {
  private static final String NO_SESSION = "none";

  private final OneHeapSessionRepository sessions;

  Site(OneHeapSessionRepository sessions) {
    this.sessions = sessions;
  }

  public static void main(String[] args) {
    SpringApplication.run(Site.class, args);
    Thread seller = new Thread(Till.get()::keepSelling, "till");
    seller.setDaemon(true);
    seller.start();
  }

  private static String withCart(HttpServletRequest request, Function<Cart, String> body) {
    HttpSession session = request.getSession(false);
    return session == null
        ? NO_SESSION
        : body.apply(new Cart(session::getAttribute, session::setAttribute));
  }

  @PostMapping("/open")
  String open(long id, HttpSession session) {
    Cart cart = new Cart(session::getAttribute, session::setAttribute);
    cart.create();
    return cart.add(id);
  }

  @PostMapping("/add")
  String add(long id, HttpServletRequest request) {
    return withCart(request, cart -> cart.add(id));
  }

  /** Confirms the change well before the request ends. */
  @PostMapping("/add-and-linger")
  void addAndLinger(long id, HttpServletRequest request, HttpServletResponse response)
      throws IOException, InterruptedException {
    String answer = add(id, request);
    response.getWriter().println(answer);
    response.flushBuffer();
    Thread.sleep(20);
  }

  /**
   * The hot section saves the cart too, often on another node. A fault in the pause finds out
   * whether it saved all three attributes.
   */
  @PostMapping("/add-and-sell")
  String addAndSell(long id, HttpServletRequest request) throws InterruptedException {
    Till till = Till.get();
    String answer = add(id, request);
    till.sell();
    Thread.sleep(300);
    return answer;
  }

  @PostMapping("/sections-shipped")
  String sectionsShipped() {
    return "" + Heap.connect().statistics().sectionsShipped();
  }

  @PostMapping("/add-on-another-thread")
  Callable<String> addOnAnotherThread(long id, HttpServletRequest request) {
    HttpSession session = request.getSession(false);
    if (session == null) {
      return () -> NO_SESSION;
    }
    String sessionId = session.getId();
    return () ->
        sessions.withLock(
            sessionId, locked -> new Cart(locked::getAttribute, locked::setAttribute).add(id));
  }

  @PostMapping("/look")
  String look(HttpServletRequest request) {
    return withCart(request, Cart::look);
  }

  /**
   * A new session is saved ahead of its attributes, so a backup may have it empty. That counts as
   * no cart, which the judge allows only if its opening had not been confirmed by then.
   */
  @PostMapping("/ledger")
  String ledger(HttpServletRequest request) {
    HttpSession session = request.getSession(false);
    boolean isEmpty = session != null && !session.getAttributeNames().hasMoreElements();
    return isEmpty ? NO_SESSION : withCart(request, Cart::ledger);
  }

  @PostMapping("/rename")
  String rename(HttpServletRequest request) {
    return withCart(request, cart -> request.changeSessionId());
  }

  @PostMapping("/logout")
  String logout(HttpServletRequest request) {
    return withCart(
        request,
        cart -> {
          request.getSession().invalidate();
          return "ended";
        });
  }
}
