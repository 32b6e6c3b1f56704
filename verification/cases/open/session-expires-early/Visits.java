package check;

import jakarta.servlet.http.HttpServlet;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpSession;
import java.io.IOException;
import org.springframework.boot.web.servlet.ServletRegistrationBean;
import org.springframework.context.annotation.Bean;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;

/** Requests that keep a session alive in a container. */
@RestController
public class Visits {
  /** A slow payment, after which the session has little time left. */
  @GetMapping("/shorten")
  String shorten(HttpSession session) throws InterruptedException {
    Thread.sleep(3000);
    session.setMaxInactiveInterval(8);
    return "shortened";
  }

  @GetMapping("/download")
  String download(HttpSession session) throws InterruptedException {
    Thread.sleep(6000);
    return "done";
  }

  @Bean
  ServletRegistrationBean<Ping> ping() {
    return new ServletRegistrationBean<>(new Ping(), "/ping");
  }

  /**
   * A keep-alive that does not ask for the session, like any static file under the plain filter.
   */
  public static class Ping extends HttpServlet {
    @Override
    protected void doGet(HttpServletRequest request, HttpServletResponse response)
        throws IOException {
      response.getWriter().print("pong");
    }
  }
}
