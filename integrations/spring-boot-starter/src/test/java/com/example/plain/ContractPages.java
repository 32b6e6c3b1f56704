package com.example.plain;

import static java.nio.charset.StandardCharsets.US_ASCII;

import jakarta.servlet.AsyncContext;
import jakarta.servlet.Filter;
import jakarta.servlet.RequestDispatcher;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletOutputStream;
import jakarta.servlet.WriteListener;
import jakarta.servlet.http.Cookie;
import jakarta.servlet.http.HttpServlet;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpSession;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Pages that must be the same with OneHeap's filter as without. */
final class ContractPages extends HttpServlet {
  /** Comes before OneHeap's filter, and serves these pages itself. */
  static final Filter WITHOUT_ONEHEAP =
      (request, response, chain) -> new ContractPages().service(request, response);

  @Override
  protected void doGet(HttpServletRequest request, HttpServletResponse response)
      throws IOException, ServletException {
    HttpSession session = request.getSession();
    session.setAttribute("seen", System.nanoTime());
    response.setContentType("text/plain;charset=UTF-8");
    String page = request.getParameter("page");
    if (page.equals("nonBlocking")) {
      writeWhenReady(request.startAsync(), response.getOutputStream());
      return;
    }
    PrintWriter out = response.getWriter();
    out.print("€ " + page + ";");
    switch (page) {
      case "pieces" -> Collections.nCopies(1200, "0123456789").forEach(out::print);
      case "long" -> Collections.nCopies(20_000, "0123456789").forEach(out::print);
      case "lateLength" -> {
        response.setContentLength(15);
        response.setHeader("X-Late", "true");
      }
      case "keptRedirect" -> response.sendRedirect("/items", false);
      case "error" -> {
        response.sendError(HttpServletResponse.SC_INTERNAL_SERVER_ERROR);
        out.print("after");
      }
      case "close" -> {
        out.close();
        out.print("after");
      }
      case "worker" -> {
        CompletableFuture.runAsync(() -> out.print("worker;")).join();
        out.print("after");
      }
      case "reset" -> {
        response.reset();
        response.getOutputStream().print("again");
      }
      case "resetBuffer" -> {
        response.resetBuffer();
        out.print("again");
      }
      case "length" -> {
        response.setContentLength(14);
        out.print("€");
        response.setHeader("X-Late", "true");
      }
      case "redirect" -> {
        response.sendRedirect("/items");
        out.print("after");
      }
      case "throw" -> throw new IllegalStateException("Sold out");
      case "dispatch" -> request.startAsync().dispatch("/saved");
      case "accessor" -> access(request.startAsync(), session.getAccessor(), out);
      case "rotate" -> {
        response.addCookie(new Cookie("theme", "dark"));
        request.changeSessionId();
      }
      case "id" ->
          out.print(
              List.of(
                  request.isRequestedSessionIdFromCookie(),
                  request.isRequestedSessionIdFromURL(),
                  request.isRequestedSessionIdValid(),
                  String.valueOf(request.getRequestedSessionId()).startsWith(session.getId()),
                  session.isNew()));
      default -> combine(page, request, response);
    }
  }

  private static void combine(String page, HttpServletRequest request, HttpServletResponse response)
      throws IOException, ServletException {
    RequestDispatcher other =
        request.getServletContext().getRequestDispatcher("/contract/?page=short");
    PrintWriter out = response.getWriter();
    switch (page) {
      case "forward" -> other.forward(request, response);
      case "include" -> {
        other.include(request, response);
        out.print("after");
      }
      case "includeReset", "includeResetBuffer", "includeLength" -> {
        request.getRequestDispatcher("/contract/?page=" + page + "Part").include(request, response);
        out.print("after");
      }
      case "includeResetPart" -> response.reset();
      case "includeResetBufferPart" -> response.resetBuffer();
      case "includeLengthPart" -> response.setContentLength(1);
      case "forwardAndWrite" -> {
        other.forward(request, response);
        out.print("after");
      }
      default -> out.print("end");
    }
  }

  private static void access(AsyncContext async, HttpSession.Accessor accessor, PrintWriter out) {
    CompletableFuture.runAsync(
            () -> {
              accessor.access(session -> session.setAttribute("seat", "7C"));
              accessor.access(session -> out.print(session.getAttribute("seat")));
              accessor.access(HttpSession::invalidate);
              accessor.access(session -> out.print("still there"));
            })
        .whenComplete(
            (none, failure) -> {
              out.print(failure == null ? "" : failure.getCause().getClass());
              async.complete();
            });
  }

  private static void writeWhenReady(AsyncContext async, ServletOutputStream out) {
    out.setWriteListener(
        new WriteListener() {
          private int left = 200;

          @Override
          public void onWritePossible() throws IOException {
            while (out.isReady()) {
              if (left-- == 0) {
                async.complete();
                return;
              }
              out.write("x".repeat(1000).getBytes(US_ASCII));
            }
          }

          @Override
          public void onError(Throwable failure) {
            async.complete();
          }
        });
  }
}
