package com.example.plain;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.oneheap.Heap;
import jakarta.servlet.ServletException;
import jakarta.servlet.http.HttpServlet;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpSession;
import jakarta.servlet.http.HttpSessionAttributeListener;
import jakarta.servlet.http.HttpSessionBindingEvent;
import jakarta.servlet.http.HttpSessionEvent;
import jakarta.servlet.http.HttpSessionIdListener;
import jakarta.servlet.http.HttpSessionListener;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** The pages of {@link PlainSite}. */
public final class PlainPages extends HttpServlet {
  private static final Queue<String> HEARD = new ConcurrentLinkedQueue<>();

  /** Notes all that this node hears of sessions. */
  public static final class Diary
      implements HttpSessionListener, HttpSessionAttributeListener, HttpSessionIdListener {
    @Override
    public void sessionCreated(HttpSessionEvent event) {
      HEARD.add("created");
    }

    @Override
    public void sessionDestroyed(HttpSessionEvent event) {
      HEARD.add("destroyed with " + event.getSession().getAttribute("seat"));
    }

    @Override
    public void sessionIdChanged(HttpSessionEvent event, String oldId) {
      HEARD.add("new id");
    }

    @Override
    public void attributeAdded(HttpSessionBindingEvent event) {
      HEARD.add("added " + event.getValue());
    }

    @Override
    public void attributeReplaced(HttpSessionBindingEvent event) {
      HEARD.add("replaced " + event.getValue());
    }

    @Override
    public void attributeRemoved(HttpSessionBindingEvent event) {
      HEARD.add("removed " + event.getValue());
    }
  }

  @Override
  protected void doGet(HttpServletRequest request, HttpServletResponse response)
      throws IOException, ServletException {
    String value = request.getParameter("value");
    switch (request.getServletPath()) {
      case "/add" -> {
        items(request.getSession()).add(value);
        request.getRequestDispatcher("/items").forward(request, response);
      }
      case "/spoil" -> {
        HttpSession session = request.getSession();
        session.setAttribute("copy", new Object[] {new StringBuilder()});
        ((Object[]) session.getAttribute("copy"))[0] = Thread.currentThread();
        request.getRequestDispatcher("/items").forward(request, response);
      }
      case "/items" -> response.getWriter().print(items(request.getSession()));
      case "/seat" -> request.getSession().setAttribute("seat", value);
      case "/rotate" -> request.changeSessionId();
      case "/logout" -> request.getSession().invalidate();
      case "/timeout" -> response.getWriter().print(request.getSession().getMaxInactiveInterval());
      case "/soon" -> request.getSession().setMaxInactiveInterval(1);
      case "/heard" -> {
        for (String event = HEARD.poll(); event != null; event = HEARD.poll()) {
          response.getWriter().print(event + "; ");
        }
      }
      case "/commit" -> commit(request, response, Integer.parseInt(value));
      case "/saved" -> response.getWriter().print(Heap.connect().snapshot(written()::size));
      default -> response.sendError(HttpServletResponse.SC_NOT_FOUND);
    }
  }

  /** Writes until the response is committed, and ends it with the number of unsaved changes. */
  private static void commit(HttpServletRequest request, HttpServletResponse response, int bytes)
      throws IOException {
    List<Integer> written = written();
    request.getSession();
    while (!response.isCommitted()) {
      written.add(bytes);
      response.getOutputStream().write(" ".repeat(bytes).getBytes(US_ASCII));
    }
    URI page = URI.create(request.getRequestURL().toString()).resolve("/saved");
    try (InputStream answer = page.toURL().openStream()) {
      int saved = Integer.parseInt(new String(answer.readAllBytes(), US_ASCII));
      response.getOutputStream().print(written.size() - saved);
    }
  }

  private static List<Integer> written() {
    return Heap.connect().root("written", ArrayList::new);
  }

  @SuppressWarnings("unchecked")
  private static List<String> items(HttpSession session) {
    if (session.getAttribute("items") == null) {
      session.setAttribute("items", new ArrayList<String>());
    }
    return (List<String>) session.getAttribute("items");
  }
}
