package check;

import jakarta.servlet.http.HttpServletRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.springframework.stereotype.Component;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.context.annotation.SessionScope;

/** A page polls for news of its cart, while its user logs in. */
@RestController
public class Login {
  /** A bean that lives in the session. */
  @Component
  @SessionScope
  public static class Cart {
    private final List<String> seats = new ArrayList<>();

    public List<String> seats() {
      return seats;
    }
  }

  private final Cart cart;

  Login(Cart cart) {
    this.cart = cart;
  }

  @GetMapping("/add")
  String add() {
    cart.seats().add("1A");
    return "added";
  }

  @GetMapping("/poll")
  Callable<String> poll() {
    return () -> {
      Kit.say("waiting");
      Kit.await("go");
      return "seats " + cart.seats();
    };
  }

  /** What Spring Security does at a login. */
  @GetMapping("/sign-in")
  String signIn(HttpServletRequest request) {
    request.changeSessionId();
    request.getSession().setAttribute("user", "pat");
    return "in";
  }
}
