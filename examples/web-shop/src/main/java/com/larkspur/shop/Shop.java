package com.larkspur.shop;

import io.oneheap.Heap;
import java.time.LocalTime;
import java.util.List;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.cache.annotation.EnableCaching;
import org.springframework.context.annotation.Bean;
import org.springframework.security.config.annotation.web.builders.HttpSecurity;
import org.springframework.security.web.SecurityFilterChain;

/** One node of the shop. */
@SpringBootApplication
@EnableCaching
public class Shop {
  /** Today's trains, numbered from 0. */
  record Departures(List<Train> trains) {}

  public static void main(String[] arguments) {
    SpringApplication.run(Shop.class, arguments);
  }

  @Bean
  Departures departures(Heap heap) {
    return heap.root(
        "shop/departures",
        () ->
            new Departures(
                List.of(
                    new Train(0, "Alderney Cross", LocalTime.of(8, 15), 34),
                    new Train(1, "Port Marigold", LocalTime.of(11, 40), 52),
                    new Train(2, "Thistledown", LocalTime.of(17, 5), 21))));
  }

  @Bean
  SecurityFilterChain security(HttpSecurity http) {
    return http.authorizeHttpRequests(
            pages ->
                pages
                    .requestMatchers("/checkout", "/tickets")
                    .authenticated()
                    .requestMatchers("/revenue")
                    .hasRole("STAFF")
                    .anyRequest()
                    .permitAll())
        .formLogin(login -> login.loginPage("/login"))
        .logout(logout -> logout.logoutSuccessUrl("/"))
        .build();
  }
}
