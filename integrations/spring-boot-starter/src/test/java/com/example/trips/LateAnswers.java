package com.example.trips;

import jakarta.servlet.AsyncContext;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.Filter;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.springframework.boot.web.servlet.FilterRegistrationBean;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.core.Ordered;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;

/** A request whose other thread reports success just after the first dispatch's save has failed. */
@Configuration
@RestController
class LateAnswers {
  private static final String ANSWER = "answer";

  @GetMapping("/answerLate")
  void answerLate(HttpServletRequest request, HttpServletResponse response, String end) {
    Trip trip = Trip.of(request.getSession());
    AsyncContext async = request.startAsync();
    trip.seats.append("9Z");
    trip.extra = Thread.currentThread(); // So the save fails.
    Runnable answer = () -> answer(response, async, end.equals("dispatch"));
    if (end.equals("early")) {
      CompletableFuture.runAsync(answer).join();
    } else {
      request.setAttribute(ANSWER, answer);
    }
    if (end.equals("throw")) {
      throw new IllegalStateException("Expected by the test");
    }
  }

  /** Nothing completes this request, and it has no time-out. */
  @GetMapping("/neverComplete")
  void neverComplete(HttpServletRequest request, HttpServletResponse response, String gate) {
    Trip trip = Trip.of(request.getSession());
    request.startAsync().setTimeout(0);
    trip.seats.append("9Z");
    trip.extra = Thread.currentThread();
    Runnable write =
        () -> {
          try {
            response.getOutputStream().print("added");
          } catch (IOException e) {
            TripSite.note("refused " + gate);
          }
        };
    request.setAttribute(ANSWER, write);
  }

  private static void answer(HttpServletResponse response, AsyncContext async, boolean dispatches) {
    if (dispatches) {
      async.dispatch("/show");
      return;
    }
    try {
      response.setStatus(HttpServletResponse.SC_OK);
      response.getOutputStream().print("added");
      response.flushBuffer();
    } catch (IOException | IllegalStateException e) {
      TripSite.note("not answered");
    }
    async.complete();
  }

  private static void letAnswer(ServletRequest request) {
    if (request.getAttribute(ANSWER) instanceof Runnable answer) {
      request.removeAttribute(ANSWER);
      CompletableFuture.runAsync(answer).exceptionally(tooLate -> null).join();
    }
  }

  @Bean
  FilterRegistrationBean<Filter> afterDispatch() {
    return register(
        DispatcherType.REQUEST,
        Ordered.HIGHEST_PRECEDENCE,
        (request, response, chain) -> {
          chain.doFilter(request, response);
          letAnswer(request);
        });
  }

  @Bean
  FilterRegistrationBean<Filter> beforeErrorPage() {
    return register(
        DispatcherType.ERROR,
        Ordered.LOWEST_PRECEDENCE,
        (request, response, chain) -> {
          letAnswer(request);
          chain.doFilter(request, response);
        });
  }

  private static FilterRegistrationBean<Filter> register(
      DispatcherType type, int order, Filter filter) {
    FilterRegistrationBean<Filter> bean = new FilterRegistrationBean<>(filter);
    bean.setDispatcherTypes(type);
    bean.setOrder(order);
    return bean;
  }
}
