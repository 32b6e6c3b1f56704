package com.example.plain;

import static java.nio.charset.StandardCharsets.UTF_8;

import jakarta.servlet.AsyncContext;
import jakarta.servlet.AsyncEvent;
import jakarta.servlet.AsyncListener;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletInputStream;
import jakarta.servlet.ServletOutputStream;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.http.Cookie;
import jakarta.servlet.http.HttpServlet;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;

/** Alice's asynchronous request fails to save, and her thread goes on during Bob's request. */
final class LatePages extends HttpServlet {
  static final String ERROR_PAGE = "/late/error";

  private static final BlockingQueue<Supplier<String>> WORK = new LinkedBlockingQueue<>();

  private interface Act {
    void run() throws Exception;
  }

  @Override
  protected void service(HttpServletRequest request, HttpServletResponse response)
      throws IOException, ServletException {
    switch (request.getPathInfo()) {
      case "/alice" -> alice(request, response, request.getParameter("how"));
      case "/bob" -> bob(request, response);
      case "/fail" -> spoil(copy(request));
      case "/failLater" -> request.startAsync().dispatch("/late/fail");
      case "/throw" -> throw new IllegalStateException("Expected by the test");
      case "/error" -> errorPage(request, response);
      case "/page" -> response.getWriter().print("sorry");
      case "/again" -> again(request, response);
      case "/query" -> query(request, response);
      case "/forwardToQuery" ->
          request.getRequestDispatcher("/late/query").forward(request, response);
      case "/timeOut" -> timeOut(request);
      case "/tags" -> {
        request.setAttribute("tags", Collections.enumeration(List.of("red")));
        response.getWriter().print(request.getAttribute("tags") != null);
        response.getWriter().print(Collections.list((Enumeration<?>) request.getAttribute("tags")));
      }
      case "/confirm" -> confirm(copy(request), response);
      case "/echo" -> echo(request);
      default -> response.sendError(HttpServletResponse.SC_NOT_FOUND);
    }
  }

  private static void alice(HttpServletRequest request, HttpServletResponse response, String how)
      throws IOException {
    Object[] copy = copy(request);
    request.getInputStream().readAllBytes(); // So that the connection can be kept.
    AsyncContext async = request.startAsync();
    async.setTimeout(0);
    ServletInputStream in = request.getInputStream();
    ServletOutputStream out = response.getOutputStream();
    Enumeration<String> names = request.getHeaders("X-Name");
    if (how.contains("flushed")) {
      out.flush();
    }
    WORK.add(
        () -> {
          List<String> results = new ArrayList<>();
          results.add(outcome(() -> setAll(response)));
          results.add(outcome(() -> out.print("alice")));
          results.add(outcome(() -> async.getResponse().getWriter().print("alice")));
          results.add(outcome(() -> response.sendRedirect("/alice")));
          results.add(answer(in::read));
          results.add(answer(() -> request.getInputStream().read()));
          results.add(answer(() -> request.getHeader("X-Name")));
          results.add(outcome(() -> request.setAttribute("from", "alice")));
          results.add(answer(() -> Collections.list(names)));
          results.add(outcome(() -> request.getAsyncContext().complete()));
          return String.join(" ", results);
        });
    if (how.contains("worker")) {
      CompletableFuture.runAsync(
          () -> {
            request.getSession().getAttribute("copy"); // Waits for the end of the dispatch.
            spoil(copy);
            outcome(out::flush); // It leaves the rest to the container, as if the client had gone.
          });
    } else {
      spoil(copy);
    }
    if (how.contains("throws")) {
      out.flush();
    }
  }

  private static void setAll(HttpServletResponse response) {
    response.reset();
    response.addCookie(new Cookie("token", "alice"));
    response.setHeader("X-From", "alice");
    response.addDateHeader("X-Alice", 0);
    response.setContentType("text/alice");
    response.setContentLength(1);
    response.setStatus(HttpServletResponse.SC_CONFLICT);
  }

  private static void bob(HttpServletRequest request, HttpServletResponse response)
      throws IOException {
    request.startAsync();
    Supplier<String> work = WORK.remove();
    String results = CompletableFuture.supplyAsync(work).join();
    String body = new String(request.getInputStream().readAllBytes(), UTF_8);
    response.getWriter().print(body + " " + request.getAttribute("from") + "\n" + results);
    request.getAsyncContext().complete();
  }

  /** It is asynchronous if the request asks for that. */
  private static void errorPage(HttpServletRequest request, HttpServletResponse response)
      throws IOException {
    String end = request.getHeader("X-Error-Page");
    if (end == null || request.getDispatcherType() != DispatcherType.ERROR) {
      response.getWriter().print("sorry");
      return;
    }
    AsyncContext async = request.startAsync();
    async.setTimeout(0);
    CompletableFuture.runAsync(
        () -> {
          if (end.equals("dispatch")) {
            async.dispatch("/late/page");
          } else {
            if (end.equals("write")) {
              outcome(() -> response.getWriter().print("sorry"));
            }
            async.complete();
          }
        });
  }

  private static void again(HttpServletRequest request, HttpServletResponse response)
      throws IOException {
    int count = request.getAttribute("count") instanceof Integer known ? known + 1 : 1;
    request.setAttribute("count", count);
    if (count < 600) {
      request.startAsync().dispatch();
    } else {
      response.getWriter().print(count);
    }
  }

  private static void query(HttpServletRequest request, HttpServletResponse response)
      throws IOException {
    int count = request.getAttribute("count") instanceof Integer known ? known + 1 : 1;
    request.setAttribute("count", count);
    if (count < 3) {
      request.getSession().setAttribute("count", count);
      request.startAsync().dispatch();
    } else {
      response.getWriter().print(List.of(request.getParameterValues("seat")));
      response.getWriter().print(request.getSession().getAttribute("count"));
    }
  }

  /** Tells whether the context and a listener's event lead to the request's own session. */
  private static void timeOut(HttpServletRequest request) {
    String id = request.getSession().getId();
    AsyncContext async = request.startAsync();
    async.setTimeout(2000); // Jetty loses a time-out that fires before it has noted its timer.
    async.addListener(
        new AsyncListener() {
          @Override
          public void onTimeout(AsyncEvent event) throws IOException {
            for (ServletRequest each : List.of(async.getRequest(), event.getSuppliedRequest())) {
              boolean isOwn = ((HttpServletRequest) each).getSession().getId().equals(id);
              event.getSuppliedResponse().getWriter().print(isOwn + " ");
            }
            async.complete();
          }

          @Override
          public void onComplete(AsyncEvent event) {}

          @Override
          public void onError(AsyncEvent event) {}

          @Override
          public void onStartAsync(AsyncEvent event) {}
        });
  }

  private static void confirm(Object[] copy, HttpServletResponse response) throws IOException {
    response.getWriter().print("working;");
    response.flushBuffer();
    spoil(copy);
    response.getWriter().print("booked;");
    response.flushBuffer();
  }

  private static void echo(HttpServletRequest request) {
    AsyncContext async = request.startAsync();
    async.start(
        () -> {
          try {
            String first = request.getReader().readLine();
            async.getResponse().getWriter().print(first + request.getReader().lines().toList());
          } catch (IOException e) {
            throw new IllegalStateException(e);
          }
          async.complete();
        });
  }

  private static Object[] copy(HttpServletRequest request) {
    Object[] copy = {new StringBuilder()};
    request.getSession().setAttribute("copy", copy);
    return copy;
  }

  private static void spoil(Object[] copy) {
    copy[0] = Thread.currentThread();
  }

  private static String outcome(Act act) {
    return answer(
        () -> {
          act.run();
          return "returns";
        });
  }

  private static String answer(Callable<Object> question) {
    try {
      return String.valueOf(question.call());
    } catch (Exception e) {
      return e.getClass().getSimpleName();
    }
  }
}
