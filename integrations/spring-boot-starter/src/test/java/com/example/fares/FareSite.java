package com.example.fares;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.cache.CacheManager;
import org.springframework.cache.annotation.CacheEvict;
import org.springframework.cache.annotation.CachePut;
import org.springframework.cache.annotation.Cacheable;
import org.springframework.cache.annotation.EnableCaching;
import org.springframework.context.annotation.Bean;
import org.springframework.security.config.annotation.web.builders.HttpSecurity;
import org.springframework.security.web.SecurityFilterChain;
import org.springframework.stereotype.Service;
import org.springframework.util.StringUtils;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RestController;

/** An application with cached methods. It knows nothing of OneHeap. */
@SpringBootApplication
@EnableCaching
@RestController
public class FareSite {
  private static final AtomicInteger LOADS = new AtomicInteger();
  private static final LocalDate DAY = LocalDate.of(2030, 1, 1);

  private final Fares fares;
  private final CacheManager caches;

  /** What the methods give. */
  public record Fare(String route, int pence) {}

  /** Counts the calls that reach it. */
  @Service
  public static class Fares {
    private static <T> T loaded(T result) {
      LOADS.incrementAndGet();
      return result;
    }

    @Cacheable("fares")
    public Fare all() {
      return loaded(new Fare("all", 0));
    }

    @Cacheable("fares")
    public Fare to(String station) {
      return loaded(station.equals("nowhere") ? null : new Fare(station, 1));
    }

    @Cacheable("fares")
    public Fare between(String from, String to) {
      return loaded(new Fare(from + "-" + to, 2));
    }

    @Cacheable("fares")
    public Fare along(List<String> stations) {
      return loaded(new Fare(stations.toString(), 3));
    }

    @Cacheable("fares")
    public Optional<Fare> on(LocalDate day, int... coaches) {
      return loaded(Optional.of(new Fare(day.toString(), coaches.length)));
    }

    @Cacheable("stations")
    public Object stations() {
      return loaded(StringUtils.commaDelimitedListToSet("York,Hull")); // Made by a library.
    }

    @Cacheable(cacheNames = "slow", sync = true)
    public String slow() throws InterruptedException {
      Thread.sleep(500);
      return loaded("slow");
    }

    @Cacheable("slow")
    public String slowFor(String anyone) throws InterruptedException {
      Thread.sleep(1000);
      return anyone;
    }

    @Cacheable("later")
    public CompletableFuture<String> later() {
      return loaded(CompletableFuture.supplyAsync(() -> "later"));
    }

    @Cacheable(cacheNames = "later once", sync = true)
    public CompletableFuture<String> laterOnce() {
      return loaded(CompletableFuture.supplyAsync(() -> "once"));
    }

    @Cacheable("brief")
    public String brief() {
      return loaded("brief");
    }

    @Cacheable("threads")
    public Thread unshareable() {
      return new Thread();
    }

    @CachePut(cacheNames = "fares", key = "#p0")
    public Fare reprice(String station) {
      return new Fare(station, 9);
    }

    @CacheEvict("fares")
    public void forget(String from, String to) {}

    @CacheEvict(cacheNames = "fares", allEntries = true)
    public void forgetAll() {}
  }

  FareSite(Fares fares, CacheManager caches) {
    this.caches = caches;
    this.fares = fares;
  }

  public static void main(String[] arguments) {
    SpringApplication.run(FareSite.class, arguments);
  }

  @Bean
  SecurityFilterChain openToAll(HttpSecurity http) throws Exception {
    return http.authorizeHttpRequests(requests -> requests.anyRequest().permitAll()).build();
  }

  @GetMapping("/{call}")
  String call(@PathVariable("call") String call) throws InterruptedException {
    try {
      return String.valueOf(answer(call));
    } catch (RuntimeException e) {
      return e.toString();
    }
  }

  private synchronized String underOwnLock() throws InterruptedException {
    return fares.slowFor("both");
  }

  private Object answer(String call) throws InterruptedException {
    switch (call) {
      case "forget" -> fares.forget("York", "Hull");
      case "forgetAll" -> fares.forgetAll();
      default -> {}
    }
    return switch (call) {
      case "names" -> caches.getCacheNames();
      case "each" ->
          Arrays.asList(
              fares.all(),
              fares.to("York"),
              fares.to("nowhere"),
              fares.between("York", "Hull"),
              fares.between("York", null),
              fares.along(new ArrayList<>(List.of("York", "Hull"))),
              fares.on(DAY, 1, 2),
              fares.stations(),
              fares.later().join(),
              fares.laterOnce().join());
      case "slow" -> fares.slow();
      case "locked" -> underOwnLock();
      case "brief" -> fares.brief();
      case "reprice" -> fares.reprice("York");
      case "unshareable" -> fares.unshareable();
      default -> LOADS.get();
    };
  }
}
