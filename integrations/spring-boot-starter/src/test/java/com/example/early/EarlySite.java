package com.example.early;

import io.oneheap.Heap;
import jakarta.servlet.Filter;
import java.util.concurrent.atomic.AtomicLong;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.boot.web.servlet.FilterRegistrationBean;
import org.springframework.context.annotation.Bean;
import org.springframework.core.Ordered;

/** Connects before the starter does. It answers every request with their count. */
@SpringBootApplication
public class EarlySite {
  public static void main(String[] arguments) {
    if (Boolean.getBoolean("connect.first")) {
      Heap.connect();
    }
    SpringApplication.run(EarlySite.class, arguments);
  }

  @Bean
  FilterRegistrationBean<Filter> counter() {
    AtomicLong requests = Heap.connect().root("requests", AtomicLong::new);
    FilterRegistrationBean<Filter> counter =
        new FilterRegistrationBean<>(
            (request, response, rest) -> response.getWriter().print(requests.incrementAndGet()));
    counter.setOrder(Ordered.HIGHEST_PRECEDENCE);
    return counter;
  }
}
