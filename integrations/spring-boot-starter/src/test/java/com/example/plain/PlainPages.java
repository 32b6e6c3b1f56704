package com.example.plain;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.oneheap.Heap;
import jakarta.servlet.AsyncContext;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletResponse;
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
import java.io.PrintWriter;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** The pages of {@link PlainSite}. */
public final class PlainPages extends HttpServlet {
  private static final Queue<String> HEARD = new ConcurrentLinkedQueue<>();
  private static final Semaphore GATE = new Semaphore(0);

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
      case "/completeAndSpoil" -> {
        Object[] copy = {new StringBuilder()};
        request.getSession().setAttribute("copy", copy);
        request.startAsync().complete();
        copy[0] = Thread.currentThread();
      }
      case "/later" -> answerLater(request, value);
      case "/items" -> response.getWriter().print(items(request.getSession()));
      case "/seat" -> request.getSession().setAttribute("seat", value);
      case "/rotate" -> request.changeSessionId();
      case "/rotateSlowly" -> {
        request.changeSessionId();
        GATE.acquireUninterruptibly();
      }
      case "/stop" -> stop();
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

  /** Opens the gate only after the 2 s for which Tomcat itself waits for a servlet. */
  private static void stop() {
    new Thread(new FutureTask<>(PlainSite::stop)).start();
    CompletableFuture.delayedExecutor(5, TimeUnit.SECONDS).execute(GATE::release);
  }

  /** Another thread answers, and completes. It may first make a copy that cannot be saved. */
  private static void answerLater(HttpServletRequest request, String how) throws IOException {
    HttpSession session = request.getSession();
    Object[] copy = {new StringBuilder()};
    session.setAttribute("copy", copy);
    AsyncContext async = request.startAsync();
    ServletResponse response = async.getResponse();
    if (how.contains("flushed")) {
      response.flushBuffer();
    }
    items(session).add("tea");
    PrintWriter out = response.getWriter();
    CompletableFuture<Void> worker =
        CompletableFuture.runAsync(
            () -> {
              if (how.contains("spoilt")) {
                copy[0] = Thread.currentThread();
              }
              out.print("added");
              async.complete();
            },
            how.contains("joined")
                ? ForkJoinPool.commonPool()
                : CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS));
    if (how.contains("joined")) {
      worker.join();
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
