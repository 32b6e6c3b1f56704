package check;

import java.util.ArrayList;
import java.util.List;
import org.springframework.stereotype.Component;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.context.annotation.SessionScope;

/** Keeps each visitor's items in a session-scoped bean, whose class the next release renames. */
@RestController
public class Shop {
  /** Spring names the bean after this class. */
  @Component
  @SessionScope
  public static class Cart {
    private final List<String> items = new ArrayList<>();

    public int add() {
      items.add("ticket");
      return items.size();
    }
  }

  private final Cart bean;

  Shop(Cart bean) {
    this.bean = bean;
  }

  @GetMapping("/add")
  String add() {
    return "items=" + bean.add();
  }
}
