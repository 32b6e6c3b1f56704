package com.example.trips;

import static com.example.trips.TripSite.note;
import static com.example.trips.TripSite.pause;

import jakarta.servlet.AsyncContext;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.ServletResponseWrapper;
import jakarta.servlet.http.HttpServlet;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;

/** Answers on other threads, with no Spring MVC. */
final class TripServlet extends HttpServlet {
  @Override
  protected void doGet(HttpServletRequest request, HttpServletResponse response) {
    String gate = request.getParameter("gate");
    switch (request.getPathInfo()) {
      case "/takeAndJoin" -> {
        boolean async = request.getParameter("async") != null;
        AsyncContext context = async ? request.startAsync() : null;
        Trip.train(request.getSession()).free--;
        if (request.getParameter("spoil") != null) {
          Trip.of(request.getSession()).extra = Thread.currentThread();
        }
        CompletableFuture.runAsync(() -> answer(response, "taken", context)).join();
        note(gate + " committed " + containers(response).isCommitted());
        pause(gate);
      }
      case "/addLater" -> {
        Trip trip = Trip.of(request.getSession());
        if (request.getParameter("flushed") != null) {
          answer(response, "adding", null);
        }
        request
            .startAsync()
            .start(
                () -> {
                  pause(gate);
                  trip.seats.append("9Z");
                  request.getAsyncContext().complete();
                });
      }
      case "/flushAndJoin" -> {
        request.getSession();
        answer(response, "", null);
        CompletableFuture.runAsync(() -> answer(response, "news\n", null)).join();
        pause(gate);
      }
      case "/idAfterGate" -> {
        pause(gate);
        answer(response, request.getSession().getId(), null);
      }
      default -> answer(response, "pong", null);
    }
  }

  private static void answer(ServletResponse response, String text, AsyncContext context) {
    try {
      response.getWriter().print(text);
      response.flushBuffer();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (context != null) {
      context.complete();
    }
  }

  private static ServletResponse containers(ServletResponse response) {
    return response instanceof ServletResponseWrapper wrapper
        ? containers(wrapper.getResponse())
        : response;
  }
}
