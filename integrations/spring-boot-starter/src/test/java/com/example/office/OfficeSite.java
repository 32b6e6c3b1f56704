package com.example.office;

import io.oneheap.Heap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.springframework.aop.framework.autoproxy.BeanNameAutoProxyCreator;
import org.springframework.beans.factory.InitializingBean;
import org.springframework.beans.factory.annotation.Qualifier;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.context.ApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Scope;
import org.springframework.security.config.annotation.web.builders.HttpSecurity;
import org.springframework.security.web.SecurityFilterChain;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;

/** Its services tell whether another thread, on any node, was inside at the same time. */
@SpringBootApplication
@RestController
public class OfficeSite {
  private final ApplicationContext context;

  /** A service with two monitors, one of which it makes as it is initialized. */
  public static class Office implements InitializingBean {
    private Object lock = new Object();

    @Override
    public void afterPropertiesSet() {
      lock = new Object();
    }

    public synchronized boolean meetsInMethod(int millis) {
      return meets(millis);
    }

    public boolean meetsInBlock(int millis) {
      synchronized (lock) {
        return meets(millis);
      }
    }
  }

  OfficeSite(ApplicationContext context) {
    this.context = context;
  }

  public static void main(String[] arguments) {
    SpringApplication.run(OfficeSite.class, arguments);
  }

  /** Stays for this time, or until a second thread has come. */
  private static boolean meets(int millis) {
    AtomicInteger inside = Heap.connect().root("inside", AtomicInteger::new);
    AtomicInteger meetings = Heap.connect().root("meetings", AtomicInteger::new);
    int before = meetings.get();
    if (inside.incrementAndGet() > 1) {
      meetings.incrementAndGet();
    }
    for (int waited = 0; waited < millis && meetings.get() == before; waited++) {
      LockSupport.parkNanos(1_000_000);
    }
    inside.decrementAndGet();
    return meetings.get() != before;
  }

  @Bean
  static BeanNameAutoProxyCreator proxies() {
    BeanNameAutoProxyCreator creator = new BeanNameAutoProxyCreator();
    creator.setBeanNames("proxied");
    creator.setProxyTargetClass(true);
    return creator;
  }

  @Bean
  SecurityFilterChain openToAll(HttpSecurity http) throws Exception {
    return http.build();
  }

  @Bean
  Office plain() {
    return new Office();
  }

  @Bean
  Office proxied() {
    return new Office();
  }

  @Bean
  Office optedOut() {
    return new Office();
  }

  /** Has another bean in a field. */
  record Manager(Office office) {}

  @Bean
  Manager manager(@Qualifier("optedOut") Office office) {
    return new Manager(office);
  }

  @Bean
  @Scope("prototype")
  Office prototype() {
    return new Office();
  }

  @GetMapping("/meets")
  String meets(
      @RequestParam("bean") String bean,
      @RequestParam("way") String way,
      @RequestParam("millis") int millis) {
    Office office = context.getBean(bean, Office.class);
    if (way.equals("caller")) {
      synchronized (office) {
        return String.valueOf(meets(millis));
      }
    }
    return String.valueOf(
        way.equals("method") ? office.meetsInMethod(millis) : office.meetsInBlock(millis));
  }
}
