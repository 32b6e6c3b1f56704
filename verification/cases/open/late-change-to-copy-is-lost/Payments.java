package check;

import jakarta.servlet.http.HttpSession;
import java.io.Serializable;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.session.Session;
import org.springframework.session.SessionRepository;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.bind.annotation.SessionAttribute;

/** A payment is confirmed in the background, after the request that began it has been answered. */
@RestController
public class Payments {
  /** The StringBuilder makes it a copy, as a list from Jackson or a class of Spring would. */
  public static class Order implements Serializable {
    final StringBuilder notes = new StringBuilder();
    boolean paid;
  }

  private final ObjectProvider<SessionRepository<?>> repository;

  Payments(ObjectProvider<SessionRepository<?>> repository) {
    this.repository = repository;
  }

  @GetMapping("/pay")
  String pay(HttpSession session, @RequestParam String how) {
    Order order = new Order();
    session.setAttribute("order", order);
    new Thread(
            () -> {
              try {
                Kit.await(how);
                confirm(session, order, how);
                Kit.say(how + " returned");
              } catch (Exception e) {
                Kit.say(how + " threw " + e);
              }
            })
        .start();
    return "pending";
  }

  private void confirm(HttpSession session, Order order, String how) {
    if (how.equals("in-place")) {
      order.paid = true;
    } else if (how.equals("repository") && repository.getIfAvailable() != null) {
      Session found = repository.getObject().findById(session.getId());
      Order stored = found.getAttribute("order");
      stored.paid = true;
      found.setAttribute("order", stored); // "Each setter saves at once."
    } else {
      Order stored = (Order) session.getAttribute("order");
      stored.paid = true;
      session.setAttribute("order", stored);
    }
  }

  @GetMapping("/order")
  String order(@SessionAttribute Order order) {
    return order.paid ? "paid" : "unpaid";
  }
}
