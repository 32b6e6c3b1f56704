package com.example.site;

import com.example.site.Site.Cart;
import com.example.site.Site.Line;
import jakarta.servlet.ServletException;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpSession;
import jakarta.servlet.http.HttpSessionBindingEvent;
import jakarta.servlet.http.HttpSessionBindingListener;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Serializable;
import java.security.Principal;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.TimeZone;
import java.util.stream.Stream;
import org.springframework.security.core.context.SecurityContextHolder;
import org.springframework.security.web.WebAttributes;
import org.springframework.security.web.csrf.CsrfToken;
import org.springframework.ui.Model;
import org.springframework.util.LinkedMultiValueMap;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.ModelAttribute;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.bind.annotation.SessionAttributes;
import org.springframework.web.servlet.mvc.support.RedirectAttributes;
import org.springframework.web.servlet.view.RedirectView;

/** What an ordinary application does with a session. It knows nothing of OneHeap. */
@RestController
class Pages {
  private final Cart cart;

  Pages(Cart cart) {
    this.cart = cart;
  }

  @GetMapping("/open")
  String open(HttpSession session, int lines) {
    cart.id(session.getId());
    Stream.generate(Line::new).limit(lines).forEach(cart.lines()::add);
    return session.getId();
  }

  @GetMapping("/count")
  int count() {
    return cart.count();
  }

  @GetMapping("/increment")
  int increment() {
    return cart.increment();
  }

  @GetMapping("/more")
  int more(int line) {
    return ++cart.lines().get(line).quantity;
  }

  @GetMapping("/sum")
  int sum() {
    return cart.lines().stream().mapToInt(line -> line.quantity).sum();
  }

  /** Writes 20 KB in small pieces, as a template does. */
  @GetMapping("/page")
  void page(HttpServletResponse response) throws IOException {
    response.setContentType("text/html;charset=UTF-8");
    PrintWriter out = response.getWriter();
    for (int i = 0; i < 1000; i++) {
      out.write("<td>Some text</td>  ");
    }
    out.print(cart.count());
  }

  @GetMapping("/fail")
  void fail() {
    cart.increment();
    throw new IllegalStateException("Expected by the test");
  }

  @GetMapping("/id")
  String id(HttpServletRequest request) {
    HttpSession session = request.getSession(false);
    return session == null ? "none" : session.getId();
  }

  @GetMapping("/renew")
  String renew(HttpServletRequest request) {
    String first = request.getSession().getId();
    request.getSession().invalidate();
    String second = request.getSession().getId();
    cart.increment();
    return first + " " + second + " " + request.changeSessionId();
  }

  @GetMapping("/forward")
  void forward(HttpServletRequest request, HttpServletResponse response)
      throws IOException, ServletException {
    request.getRequestDispatcher("/increment").forward(request, response);
  }

  @GetMapping("/get")
  String get(HttpSession session, String name) {
    return String.valueOf(session.getAttribute(name));
  }

  @GetMapping("/set")
  void set(HttpSession session, String name, String value) {
    session.setAttribute(name, value);
  }

  record Hold(String seat) implements HttpSessionBindingListener {
    @Override
    public void valueBound(HttpSessionBindingEvent event) {
      Site.note("bound " + seat);
    }

    @Override
    public void valueUnbound(HttpSessionBindingEvent event) {
      Site.note("unbound " + seat + " " + event.getSession().getId());
    }
  }

  @GetMapping("/holdSeat")
  void holdSeat(HttpSession session, String seat) {
    session.setAttribute("hold", new Hold(seat));
  }

  /** A class of the application that can only be copied. */
  static class Stay implements Serializable {
    private final Date from = new Date(0);
    private final TimeZone zone = TimeZone.getTimeZone("Europe/Paris");
    private final StringBuilder notes = new StringBuilder();
    private transient int reads;
    private int nights;
  }

  @GetMapping("/stay")
  @SuppressWarnings("JavaUtilDate") // As older applications do.
  String stay(HttpSession session) {
    if (session.getAttribute("stay") == null) {
      session.setAttribute("stay", new Stay());
    }
    Stay stay = (Stay) session.getAttribute("stay");
    stay.notes.append('.');
    stay.from.setTime(stay.from.getTime() + 5);
    return "%d %s %d %d"
        .formatted(stay.from.getTime(), stay.zone.getID(), ++stay.nights, ++stay.reads);
  }

  @GetMapping("/timeout")
  void timeout(HttpSession session, int seconds) {
    session.setMaxInactiveInterval(seconds);
  }

  @GetMapping("/token")
  String token(CsrfToken token) {
    return token.getToken();
  }

  @GetMapping("/private/name")
  String name(Principal principal) {
    return principal.getName();
  }

  @GetMapping("/private/forget")
  void forget() {
    SecurityContextHolder.getContext().setAuthentication(null);
  }

  @GetMapping("/failure")
  String failure(HttpSession session) {
    return String.valueOf(session.getAttribute(WebAttributes.AUTHENTICATION_EXCEPTION));
  }

  @GetMapping("/flash")
  RedirectView flash(RedirectAttributes flash) {
    flash.addFlashAttribute("note", "Booked").addFlashAttribute("lines", cart.lines());
    return new RedirectView("/flashed");
  }

  @GetMapping("/flashed")
  String flashed(Model model) {
    return model.getAttribute("note") + " " + (model.getAttribute("lines") == cart.lines());
  }

  /** Changes one of Spring's own objects in place, two levels down. */
  @GetMapping("/tag")
  @SuppressWarnings("unchecked")
  String tag(HttpSession session, String tag) {
    if (session.getAttribute("tags") == null) {
      session.setAttribute("tags", new LinkedMultiValueMap<String, Object>());
    }
    var tags = (LinkedMultiValueMap<String, Object>) session.getAttribute("tags");
    tags.add("all", tag.equals("thread") ? Thread.currentThread() : tag);
    return tags.get("all").toString();
  }

  @GetMapping("/refused")
  String refused(HttpSession session) {
    try {
      session.setAttribute("job", Map.of("thread", Thread.currentThread()));
      return "stored";
    } catch (RuntimeException e) {
      return e.getMessage();
    }
  }

  /** A form of several steps. */
  @RestController
  @SessionAttributes("form")
  static class Wizard {
    /** Bound by Spring, which makes the list. */
    public static class Form {
      private String name;
      private List<String> extras;

      public void setName(String name) {
        this.name = name;
      }

      public void setExtras(List<String> extras) {
        this.extras = extras;
      }
    }

    @ModelAttribute("form")
    Form form() {
      return new Form();
    }

    @PostMapping("/step")
    String step(@ModelAttribute("form") Form form) {
      return form.name + " " + form.extras;
    }
  }
}
