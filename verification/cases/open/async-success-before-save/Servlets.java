package check;

import jakarta.servlet.AsyncContext;
import jakarta.servlet.http.HttpServlet;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpSession;
import java.io.IOException;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import org.springframework.boot.web.servlet.ServletRegistrationBean;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;

/** An asynchronous servlet that adds a seat, and answers on another thread. */
@Configuration
public class Servlets {
  /** What a session holds. */
  public static class Cart {
    final List<String> seats = new ArrayList<>();
  }

  /** The StringBuilder makes it a copy. */
  public static class Wishes implements Serializable {
    final StringBuilder seats = new StringBuilder();
  }

  @Bean
  ServletRegistrationBean<Shop> shop() {
    return new ServletRegistrationBean<>(new Shop(), "/shop/*");
  }

  /** The servlet under test. */
  public static class Shop extends HttpServlet {
    @Override
    protected void doGet(HttpServletRequest request, HttpServletResponse response)
        throws IOException {
      HttpSession session = request.getSession();
      if (session.isNew()) {
        session.setAttribute("cart", new Cart());
        session.setAttribute("wishes", new Wishes());
      }
      Cart cart = (Cart) session.getAttribute("cart");
      Wishes wishes = (Wishes) session.getAttribute("wishes");
      switch (request.getPathInfo()) {
        case "/add" -> {
          AsyncContext async = request.startAsync();
          pause();
          cart.seats.add("1A");
          response.setContentLength("added".length());
          answer(async, true, () -> {});
        }
        case "/slow-wish" ->
            answer(
                request.startAsync(),
                false,
                () -> {
                  pause();
                  wishes.seats.append("1A");
                });
        case "/wish" -> wishes.seats.append("2B");
        default -> response.getWriter().print("cart " + cart.seats + " wishes " + wishes.seats);
      }
    }

    private static void answer(AsyncContext async, boolean flush, Runnable first) {
      async.start(
          () -> {
            try {
              first.run();
              async.getResponse().getWriter().print("added");
              if (flush) {
                async.getResponse().flushBuffer();
              }
            } catch (IOException | RuntimeException e) {
              ((HttpServletResponse) async.getResponse()).setStatus(500);
            }
            async.complete();
          });
    }

    private static void pause() {
      try {
        Kit.say("waiting");
        Kit.await("go");
      } catch (Exception e) {
        throw new IllegalStateException(e);
      }
    }
  }
}
