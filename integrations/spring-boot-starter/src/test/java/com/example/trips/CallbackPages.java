package com.example.trips;

import jakarta.servlet.AsyncContext;
import jakarta.servlet.ReadListener;
import jakarta.servlet.WriteListener;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpSession;
import java.io.IOException;
import java.util.Objects;
import org.springframework.boot.web.error.ErrorPage;
import org.springframework.boot.web.error.ErrorPageRegistrar;
import org.springframework.context.annotation.Bean;
import org.springframework.http.HttpStatus;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.context.request.async.DeferredResult;

/** Pages that change their trip where the container calls them back. */
@RestController
class CallbackPages {
  private static String add(Trip trip) {
    return Objects.toString(trip.seats.append("1A"));
  }

  @GetMapping("/callback/timeout")
  DeferredResult<String> timeout(HttpSession session) {
    Trip trip = Trip.of(session);
    DeferredResult<String> result = new DeferredResult<>(1L);
    result.onTimeout(() -> result.setResult(add(trip)));
    return result;
  }

  @GetMapping("/callback/read")
  void read(HttpServletRequest request, HttpServletResponse response) throws IOException {
    Ready ready = new Ready(Trip.of(request.getSession()), request.startAsync(request, response));
    request.getInputStream().setReadListener(ready);
  }

  @GetMapping("/callback/write")
  void write(HttpServletRequest request, HttpServletResponse response) throws IOException {
    Ready ready = new Ready(Trip.of(request.getSession()), request.startAsync(request, response));
    response.getOutputStream().setWriteListener(ready);
  }

  private record Ready(Trip trip, AsyncContext context) implements ReadListener, WriteListener {
    @Override
    public void onDataAvailable() {}

    @Override
    public void onAllDataRead() {
      onWritePossible();
    }

    @Override
    public void onWritePossible() {
      add(trip);
      context.complete();
    }

    @Override
    public void onError(Throwable failure) {
      context.complete();
    }
  }

  @Bean
  static ErrorPageRegistrar gonePage() {
    return pages -> pages.addErrorPages(new ErrorPage(HttpStatus.GONE, "/callback/gone"));
  }

  @GetMapping("/callback/error")
  void error(HttpSession session, HttpServletResponse response) throws IOException {
    Trip.of(session);
    response.sendError(HttpServletResponse.SC_GONE);
  }

  @GetMapping("/callback/gone")
  String gone(HttpSession session) {
    return add(Trip.of(session));
  }
}
