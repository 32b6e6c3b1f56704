package io.oneheap.web;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.larkspur.SeatStep;
import io.oneheap.bench.node.ClientThreads;
import io.oneheap.bench.workload.Desk;
import io.oneheap.cluster.Ports;
import java.util.Base64;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.apache.catalina.session.StandardManager;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.builder.SpringApplicationBuilder;
import org.springframework.boot.tomcat.TomcatContextCustomizer;
import org.springframework.session.SessionIdGenerator;
import org.springframework.session.SessionRepository;
import org.springframework.session.web.http.SessionRepositoryFilter;

/**
 * Starts the application on a loopback port. Each method returns a desk that calls it there.
 *
 * <p>The desk that a method is given does the work behind the pages, with {@link WebSessions}.
 */
@EnableAutoConfiguration
public final class Site {
  private Site() {}

  static Desk onHeap(Desk desk) {
    int port = start(desk, (SessionIdGenerator) WebSessions::newId, true);
    return new HttpDesk(port, Site::springCookie, true);
  }

  /** Keeps the web sessions in another product's store. */
  public static Desk onSpringSession(Desk desk, SessionRepository<?> sessions) {
    int port = start(desk, new SessionRepositoryFilter<>(sessions), false);
    return new HttpDesk(port, Site::springCookie, true);
  }

  /** Shares nothing: the sessions are Tomcat's, and this node has seat maps of its own. */
  public static Desk inMemory() {
    Desk desk = new ObjectDesk(new ConcurrentHashMap<>(), SeatStep.PLAIN);
    IntStream.range(0, Desk.TRAINS).forEach(desk::schedule);
    StandardManager sessions =
        new StandardManager() {
          @Override
          protected String generateSessionId() {
            return WebSessions.newId();
          }
        };
    int port = start(desk, (TomcatContextCustomizer) tomcat -> tomcat.setManager(sessions), false);
    return new HttpDesk(port, customer -> "JSESSIONID=" + WebSessions.idOf(customer), false);
  }

  private static String springCookie(int customer) {
    return "SESSION="
        + Base64.getEncoder().encodeToString(WebSessions.idOf(customer).getBytes(US_ASCII));
  }

  /** Returns the port. {@code sessionBean} is what differs between the products. */
  private static int start(Desk desk, Object sessionBean, boolean onHeap) {
    int port = Ports.free(1);
    new SpringApplicationBuilder(Site.class)
        .properties(
            "spring.application.name=larkspur",
            "oneheap.enabled=" + onHeap,
            "spring.threads.virtual.enabled=" + ClientThreads.areVirtual(),
            "server.address=" + Ports.HOST,
            "server.port=" + port,
            "server.tomcat.max-keep-alive-requests=-1",
            "server.tomcat.keep-alive-timeout=-1")
        .initializers(
            context -> {
              context.getBeanFactory().registerSingleton("pages", new Pages(desk));
              context.getBeanFactory().registerSingleton("sessions", sessionBean);
            })
        .run();
    return port;
  }
}
