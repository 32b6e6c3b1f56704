package check;

import static jakarta.servlet.DispatcherType.ASYNC;
import static jakarta.servlet.DispatcherType.ERROR;
import static jakarta.servlet.DispatcherType.REQUEST;

import io.oneheap.spring.session.OneHeapServletFilter;
import jakarta.annotation.PreDestroy;
import jakarta.servlet.http.HttpSession;
import java.util.EnumSet;
import org.apache.catalina.startup.Tomcat;
import org.springframework.stereotype.Component;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.context.annotation.SessionScope;
import org.springframework.web.context.support.AnnotationConfigWebApplicationContext;
import org.springframework.web.servlet.DispatcherServlet;
import org.springframework.web.servlet.config.annotation.EnableWebMvc;

/** Spring MVC without Spring Boot. Its beans are in the DispatcherServlet's context. */
@EnableWebMvc
@RestController
public class Classic {
  /** A bean that lives in the session. */
  @Component
  @SessionScope
  public static class Cart {
    private int seats;

    public void hold() {
      seats++;
    }

    @PreDestroy
    public void freeSeats() {
      Kit.say("freed " + seats);
    }
  }

  private final Cart cart;

  Classic(Cart cart) {
    this.cart = cart;
  }

  @GetMapping("/hold")
  String hold() {
    cart.hold();
    return "held";
  }

  @GetMapping("/logout")
  String logout(HttpSession session) {
    session.invalidate();
    return "out";
  }

  public static void main(String[] args) throws Exception {
    Tomcat tomcat = new Tomcat();
    tomcat.setBaseDir(Kit.file("tomcat-" + args[0]).toString());
    tomcat.setPort(Integer.parseInt(args[0]));
    tomcat.getConnector().setProperty("address", "127.0.0.1");
    tomcat
        .addContext("", null)
        .addServletContainerInitializer(
            (none, context) -> {
              AnnotationConfigWebApplicationContext beans =
                  new AnnotationConfigWebApplicationContext();
              beans.register(Classic.class);
              context.addServlet("mvc", new DispatcherServlet(beans)).addMapping("/");
              if (args[1].equals("heap")) {
                context
                    .addFilter("oneheap", OneHeapServletFilter.class)
                    .addMappingForUrlPatterns(EnumSet.of(REQUEST, ASYNC, ERROR), false, "/*");
              }
            },
            null);
    tomcat.start();
    Kit.say("serving");
    tomcat.getServer().await();
  }
}
