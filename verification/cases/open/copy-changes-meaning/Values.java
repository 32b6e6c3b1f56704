package check;

import jakarta.servlet.http.HttpSession;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.bind.annotation.SessionAttribute;

/**
 * Attributes that are kept as copies. Each is stored by one request, changed by a second and read
 * by a third.
 */
@RestController
public class Values {
  /** The StringBuilder makes it a copy, as a list from Jackson or a class of Spring would. */
  static class Copied implements Serializable {
    final StringBuilder notes = new StringBuilder();
  }

  static class Customer extends Copied {
    String email = "old";
  }

  static class Checkout implements Serializable {
    final Customer customer;

    Checkout(Customer customer) {
      this.customer = customer;
    }
  }

  record Basket(StringBuilder notes, List<String> seats) implements Serializable {
    Basket {
      seats = new ArrayList<>(seats);
    }
  }

  static class Fares extends LinkedHashMap<String, Integer> {
    int total;

    @Override
    public Integer put(String seat, Integer fare) {
      total += fare;
      return super.put(seat, fare);
    }
  }

  static class Order extends Copied {
    final long number;
    final Set<Line> lines = new HashSet<>();

    Order(long number) {
      this.number = number;
    }
  }

  static class Line implements Serializable {
    final Order order;
    final String seat;

    Line(Order order, String seat) {
      this.order = order;
      this.seat = seat;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Line line
          && line.order.number == order.number
          && line.seat.equals(seat);
    }

    @Override
    public int hashCode() {
      return Objects.hash(order.number, seat);
    }
  }

  static class Viewed extends Copied {
    final List<Copied> items = new ArrayList<>(List.of(new Copied()));
    final List<Copied> view = Collections.unmodifiableList(items);
  }

  static class Vouchers extends Copied {
    final Map<String, Copied> byCode;

    Vouchers() {
      Map<String, Copied> sorted = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
      sorted.put("SPRING", new Copied());
      byCode = Collections.unmodifiableMap(sorted);
    }
  }

  static class Recent extends LinkedHashMap<String, String> {
    Recent() {
      super(4, 0.75f, true);
    }

    @Override
    protected boolean removeEldestEntry(Map.Entry<String, String> eldest) {
      return size() > 2;
    }
  }

  @GetMapping("/store")
  String store(HttpSession session, @RequestParam String kind) {
    session.setAttribute(
        "it",
        switch (kind) {
          case "two-attributes" -> {
            Customer customer = new Customer();
            session.setAttribute("checkout", new Checkout(customer));
            yield customer;
          }
          case "record" -> new Basket(new StringBuilder(), List.of("1A"));
          case "subclass" -> {
            Fares fares = new Fares();
            fares.put("1A", 30);
            yield fares;
          }
          case "cycle" -> {
            Order order = new Order(7);
            order.lines.add(new Line(order, "1A"));
            yield order;
          }
          case "view" -> new Viewed();
          case "comparator" -> new Vouchers();
          default -> {
            Recent recent = new Recent();
            recent.put("York", "");
            recent.put("Bath", "");
            yield recent;
          }
        });
    return "stored";
  }

  @GetMapping("/change")
  String change(@SessionAttribute Object it) {
    if (it instanceof Customer customer) {
      customer.email = "new";
    }
    if (it instanceof Basket basket) {
      basket.seats().add("2B");
    }
    if (it instanceof Fares fares) {
      fares.put("2B", 30);
    }
    if (it instanceof Order order) {
      order.lines.remove(new Line(order, "1A"));
    }
    if (it instanceof Viewed viewed) {
      viewed.items.add(new Copied());
    }
    if (it instanceof Recent recent) {
      recent.get("York");
      recent.put("Hull", "");
    }
    return "changed";
  }

  @GetMapping("/read")
  String read(HttpSession session, @SessionAttribute Object it) {
    if (it instanceof Customer) {
      return "email " + ((Checkout) session.getAttribute("checkout")).customer.email;
    }
    if (it instanceof Basket basket) {
      return "seats " + basket.seats();
    }
    if (it instanceof Fares fares) {
      return "total " + fares.total;
    }
    if (it instanceof Order order) {
      return "lines " + order.lines.size();
    }
    if (it instanceof Viewed viewed) {
      return "items " + viewed.items.size() + ", in the view " + viewed.view.size();
    }
    if (it instanceof Vouchers vouchers) {
      return "found " + vouchers.byCode.containsKey("spring");
    }
    return "recent " + ((Recent) it).keySet();
  }
}
