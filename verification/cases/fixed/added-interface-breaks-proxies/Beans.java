package check;

import static check.Kit.expect;
import static check.Kit.say;

import java.util.concurrent.CompletableFuture;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.builder.SpringApplicationBuilder;
import org.springframework.cache.CacheManager;
import org.springframework.cache.annotation.Cacheable;
import org.springframework.cache.annotation.EnableCaching;
import org.springframework.cache.concurrent.ConcurrentMapCacheManager;
import org.springframework.context.annotation.AnnotationConfigApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.scheduling.annotation.Async;
import org.springframework.scheduling.annotation.EnableAsync;

/** The program that {@code run} starts. */
public class Beans {
  /** A bean that Spring proxies for its asynchronous method. */
  public static class Mailer {
    @Async
    public CompletableFuture<String> send() {
      return CompletableFuture.completedFuture("sent");
    }
  }

  /** A bean that Spring proxies for its cache. */
  public static class Fares {
    @Cacheable("fares")
    public String fare(String route) {
      return "40";
    }
  }

  /** The application's Spring configuration. */
  @Configuration
  @EnableAutoConfiguration
  @EnableAsync
  public static class WithBoot {
    @Bean
    Mailer mailer() {
      return new Mailer();
    }

    @Bean
    String result(Mailer mailer) {
      return mailer.send().join();
    }
  }

  /** The application's Spring configuration. */
  @Configuration
  @EnableCaching
  public static class WithoutBoot {
    @Bean
    CacheManager caches() {
      return new ConcurrentMapCacheManager();
    }

    @Bean
    Fares fares() {
      return new Fares();
    }

    @Bean
    String result(Fares fares) {
      return fares.fare("north");
    }
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          boolean boot = args[0].equals("boot");
          String result;
          try {
            result =
                (boot
                        ? new SpringApplicationBuilder(WithBoot.class)
                            .properties("spring.main.banner-mode=off", "logging.level.root=off")
                            .run()
                        : new AnnotationConfigApplicationContext(WithoutBoot.class))
                    .getBean("result", String.class);
          } catch (RuntimeException e) {
            result = null;
            Throwable cause = e;
            while (cause.getCause() != null) {
              cause = cause.getCause();
            }
            say("threw " + cause);
          }
          expect(
              boot
                  ? "a Spring Boot bean with @Async is injected"
                  : "a Spring bean with @Cacheable is injected",
              result != null);
        });
  }
}
