package check;

import static jakarta.servlet.DispatcherType.ASYNC;
import static jakarta.servlet.DispatcherType.ERROR;
import static jakarta.servlet.DispatcherType.REQUEST;

import io.oneheap.spring.session.OneHeapServletFilter;
import jakarta.servlet.ServletException;
import jakarta.servlet.http.HttpServlet;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpSession;
import java.io.IOException;
import java.io.Serializable;
import java.io.StringWriter;
import java.net.InetSocketAddress;
import java.util.EnumSet;
import org.eclipse.jetty.ee11.servlet.ServletContextHandler;
import org.eclipse.jetty.server.Server;

/**
 * A servlet on Jetty, behind the filter. It puts something in a copied cart that cannot be stored.
 */
public class Plain extends HttpServlet {
  /** The StringBuilder makes it a copy. */
  public static class Cart implements Serializable {
    final StringBuilder seats = new StringBuilder();
    Object receipt;
  }

  public static void main(String[] args) throws Exception {
    ServletContextHandler context = new ServletContextHandler(ServletContextHandler.SESSIONS);
    context.addServlet(new Plain(), "/");
    context
        .addFilter(OneHeapServletFilter.class, "/*", EnumSet.of(REQUEST, ASYNC, ERROR))
        .setInitParameter("copied-packages", "check");
    Server jetty = new Server(new InetSocketAddress("127.0.0.1", Integer.parseInt(args[0])));
    jetty.setHandler(context);
    jetty.start();
    Kit.say("serving");
  }

  @Override
  protected void doGet(HttpServletRequest request, HttpServletResponse response)
      throws IOException, ServletException {
    HttpSession session = request.getSession();
    if (session.getAttribute("cart") == null) {
      session.setAttribute("cart", new Cart());
    }
    Cart cart = (Cart) session.getAttribute("cart");
    if (request.getRequestURI().equals("/show")) {
      response.getWriter().print("seats " + cart.seats);
      return;
    }
    cart.seats.append("1A");
    cart.receipt = new StringWriter();
    if (request.getRequestURI().equals("/add-and-forward")) {
      request.getRequestDispatcher("/show").forward(request, response);
    }
  }
}
