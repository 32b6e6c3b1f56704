package check;

import io.oneheap.HeapException;
import jakarta.servlet.http.HttpSession;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;

/** Each node has its own catalog, of one product. */
@RestController
public class Catalog {
  static class Product implements Serializable {
    final String name = "a day's ticket";
    int views;
  }

  private static final List<Product> products = new ArrayList<>(List.of(new Product()));

  @GetMapping("/buy")
  void buy(HttpSession session, @RequestParam String what) {
    Product product = products.get(0);
    session.setAttribute(
        "cart", new ArrayList<>(List.of(what.equals("name") ? product.name : product)));
  }

  @GetMapping("/view")
  String view() {
    Product product = products.get(0);
    try {
      synchronized (product) {
        return "viewed " + ++product.views;
      }
    } catch (HeapException e) {
      return e.toString();
    }
  }
}
