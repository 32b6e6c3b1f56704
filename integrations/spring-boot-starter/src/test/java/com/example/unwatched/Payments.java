package com.example.unwatched;

import com.example.sale.SaleSite;
import jakarta.servlet.Filter;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.util.concurrent.atomic.AtomicInteger;
import org.springframework.boot.web.servlet.FilterRegistrationBean;
import org.springframework.context.annotation.Bean;
import org.springframework.core.Ordered;
import org.springframework.core.env.Environment;
import org.springframework.format.FormatterRegistry;
import org.springframework.validation.Errors;
import org.springframework.validation.Validator;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.servlet.HandlerInterceptor;
import org.springframework.web.servlet.config.annotation.InterceptorRegistry;
import org.springframework.web.servlet.config.annotation.WebMvcConfigurer;

/** The part of {@link SaleSite} that is outside the agent's packages. */
@RestController
public class Payments implements WebMvcConfigurer, HandlerInterceptor {
  private static final AtomicInteger CHARGES = new AtomicInteger();

  /** What a converter makes of a card. */
  public record Receipt(String card) {}

  /** Spring fills it by reflection. */
  public static final class Form {
    public void setCard(String card) {
      charge();
    }
  }

  private final SaleSite sale;
  private final boolean intercepts;

  Payments(SaleSite sale, Environment settings) {
    this.sale = sale;
    this.intercepts = settings.containsProperty("intercept");
  }

  public static void charge() {
    CHARGES.incrementAndGet();
  }

  @GetMapping("/charges")
  int charges() {
    return CHARGES.get();
  }

  @GetMapping({"/payUnwatched", "/payUnwatched/{seat}"})
  int pay(String train) {
    charge();
    return sale.bookAsGuest(train);
  }

  /** Its address does not name the train, as a form's does not. */
  @GetMapping("/payByHeader")
  int payByHeader(HttpServletRequest request) {
    return pay(request.getHeader("Train"));
  }

  @Override
  public void addFormatters(FormatterRegistry registry) {
    registry.addConverter(
        String.class,
        Receipt.class,
        card -> {
          charge();
          return new Receipt(card);
        });
  }

  @Override
  public Validator getValidator() {
    return new Validator() {
      @Override
      public boolean supports(Class<?> type) {
        return true;
      }

      @Override
      public void validate(Object order, Errors errors) {
        charge();
      }
    };
  }

  @Bean
  static FilterRegistrationBean<Filter> unwatchedFirstFilter() {
    Filter paying =
        (request, response, chain) -> {
          charge();
          chain.doFilter(request, response);
        };
    FilterRegistrationBean<Filter> first = new FilterRegistrationBean<>(paying);
    first.addUrlPatterns("/unwatchedFirst/*");
    first.setOrder(Ordered.HIGHEST_PRECEDENCE + 1);
    return first;
  }

  @Override
  public void addInterceptors(InterceptorRegistry registry) {
    if (intercepts) {
      registry.addInterceptor(this).addPathPatterns("/bookSoon");
    }
  }

  @Override
  public boolean preHandle(HttpServletRequest request, HttpServletResponse response, Object page) {
    charge();
    return true;
  }
}
