package check;

import io.oneheap.spring.session.OneHeapServletFilter;
import jakarta.servlet.AsyncContext;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.http.Cookie;
import jakarta.servlet.http.HttpServlet;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.io.Serializable;
import java.io.StringWriter;
import java.net.InetSocketAddress;
import java.util.EnumSet;
import org.eclipse.jetty.ee11.servlet.ServletContextHandler;
import org.eclipse.jetty.server.Server;

/** A servlet on Jetty. Alice's request is answered by another thread, a second later. */
public class Reports extends HttpServlet {
  /** The StringBuilder makes it a copy. */
  public static class Cart implements Serializable {
    final StringBuilder seats = new StringBuilder();
    Object receipt;
  }

  public static void main(String[] args) throws Exception {
    ServletContextHandler context = new ServletContextHandler(ServletContextHandler.SESSIONS);
    context.addServlet(new Reports(), "/").setAsyncSupported(true);
    var filter =
        context.addFilter(OneHeapServletFilter.class, "/*", EnumSet.allOf(DispatcherType.class));
    filter.setInitParameter("copied-packages", "check");
    filter.setAsyncSupported(true);
    Server jetty = new Server(new InetSocketAddress("127.0.0.1", Integer.parseInt(args[0])));
    jetty.setHandler(context);
    jetty.start();
    Kit.say("serving");
  }

  @Override
  protected void doGet(HttpServletRequest request, HttpServletResponse response)
      throws IOException {
    if (request.getRequestURI().equals("/bob")) {
      pause(2000);
      response.getWriter().print("for bob");
      return;
    }
    Cart cart = new Cart();
    request.getSession().setAttribute("cart", cart);
    AsyncContext async = request.startAsync();
    new Thread(() -> answer(async, response)).start();
    cart.seats.append("1A");
    if (request.getRequestURI().equals("/unsavable")) {
      cart.receipt = new StringWriter();
    }
  }

  private static void answer(AsyncContext async, HttpServletResponse response) {
    pause(1000);
    try {
      response.addCookie(new Cookie("token", "alice"));
      response.setHeader("Content-Disposition", "attachment; filename=alice.txt");
      response.getWriter().print("for alice");
    } catch (IOException e) {
      response.setStatus(HttpServletResponse.SC_INTERNAL_SERVER_ERROR);
    } finally {
      async.complete();
    }
  }

  private static void pause(long millis) {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }
}
