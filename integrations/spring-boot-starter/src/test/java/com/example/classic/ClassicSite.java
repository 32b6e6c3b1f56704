package com.example.classic;

import static jakarta.servlet.DispatcherType.ASYNC;
import static jakarta.servlet.DispatcherType.ERROR;
import static jakarta.servlet.DispatcherType.REQUEST;

import io.oneheap.spring.session.OneHeapServletFilter;
import jakarta.annotation.PreDestroy;
import jakarta.servlet.ServletContext;
import jakarta.servlet.http.HttpSession;
import java.util.EnumSet;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.catalina.startup.Tomcat;
import org.springframework.stereotype.Component;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.context.annotation.SessionScope;
import org.springframework.web.context.support.AnnotationConfigWebApplicationContext;
import org.springframework.web.servlet.DispatcherServlet;

/** Spring MVC with no Spring Boot, and no root context. */
@RestController
public class ClassicSite {
  private static final AtomicInteger FREED = new AtomicInteger();

  private final Cart cart;

  /** Frees its seats when its session ends. */
  @Component
  @SessionScope
  public static class Cart {
    private int seats;

    public void hold() {
      seats++;
    }

    @PreDestroy
    public void free() {
      FREED.addAndGet(seats);
    }
  }

  ClassicSite(Cart cart) {
    this.cart = cart;
  }

  @GetMapping("/hold")
  void hold() {
    cart.hold();
  }

  @GetMapping("/logout")
  String logout(HttpSession session) {
    session.invalidate();
    return "freed " + FREED;
  }

  public static void main(String[] arguments) throws Exception {
    Map<String, String> options =
        Stream.of(arguments)
            .map(argument -> argument.split("=", 2))
            .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1]));
    Tomcat tomcat = new Tomcat();
    tomcat.setBaseDir(options.get("--logging.file.name") + ".tomcat");
    tomcat.setPort(Integer.parseInt(options.get("--server.port")));
    tomcat.getConnector().setProperty("address", options.get("--server.address"));
    tomcat
        .addContext("", null)
        .addServletContainerInitializer(
            (none, context) -> register(context, options.get("--namespace")), null);
    tomcat.start();
    tomcat.getServer().await();
  }

  private static void register(ServletContext context, String namespace) {
    AnnotationConfigWebApplicationContext beans = new AnnotationConfigWebApplicationContext();
    beans.register(ClassicSite.class);
    context.addServlet("mvc", new DispatcherServlet(beans)).addMapping("/");
    var filter = context.addFilter("oneheap", OneHeapServletFilter.class);
    filter.addMappingForUrlPatterns(EnumSet.of(REQUEST, ASYNC, ERROR), false, "/*");
    if (namespace != null) {
      filter.setInitParameter("namespace", namespace);
    }
  }
}
