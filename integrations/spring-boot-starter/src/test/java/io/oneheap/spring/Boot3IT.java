package io.oneheap.spring;

import static io.oneheap.spring.Client.location;
import static org.assertj.core.api.Assertions.assertThat;

import com.example.fares.FareSite;
import com.example.older.OlderSite;
import com.example.site.Site;
import io.oneheap.cluster.ClusterSpec;
import io.oneheap.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An application on two nodes, with the jars of Spring Boot 3.5 that src/it/boot3 lists. */
@Timeout(240)
class Boot3IT {
  private static final Path JARS = Path.of("target/it/boot3/target/dependency");

  private final Client user = new Client();

  @Test
  void aLoginAndABasketOutliveTheirNode(@TempDir Path directory) throws Exception {
    ClusterSpec spec = SiteNode.SERVERS.withSize(1);
    try (LocalCluster servers = LocalCluster.start(directory, spec);
        SiteNode a = launch(servers);
        SiteNode b = launch(servers)) {
      a.awaitServing();
      b.awaitServing();
      assertThat(a.get("/about")).matches("3\\.5\\.\\d+ 600");
      assertThat(a.get("/actuator/health/oneheap")).contains("\"UP\"", "cachedBytes");

      String page = user.get(a, "/add?item=tea"); // Makes the session, and forwards to the JSP.
      assertThat(location(user.post(b, "/login", token(page), Client.credentials("ada"))))
          .endsWith("/");
      assertThat(user.get(a, "/add?item=cake")).startsWith("ada [tea, cake] ");
      EchoSocket socket = new EchoSocket(user, a);
      assertThat(socket.echo("hello")).isEqualTo("hello");

      Client phone = new Client();
      phone.post(a, "/login", token(phone.get(a, "/add?item=jam")), Client.credentials("ada"));
      user.post(b, "/logout", token(user.get(b, "/add?item=milk")), "");
      assertThat(socket.next()).isEqualTo("closed 1008");

      phone.get(a, "/add?item=bread");
      a.process().kill();
      assertThat(phone.get(b, "/add?item=salt")).startsWith("ada [jam, bread, salt] ");
    }
  }

  @Test
  void cachesAreInTheHeap_unlessAnotherProviderIsChosen(@TempDir Path directory) throws Exception {
    try (LocalCluster servers = LocalCluster.start(directory, SiteNode.SERVERS.withSize(1));
        SiteNode a = SiteNode.launch(servers, jars(), FareSite.class);
        SiteNode b = SiteNode.launch(servers, jars(), FareSite.class);
        SiteNode own =
            SiteNode.launch(servers, jars(), FareSite.class, "--spring.cache.type=simple")) {
      for (SiteNode node : List.of(a, b, own)) {
        assertThat(node.awaitServing().get("/each")).isEqualTo(CachingIT.EACH);
      }
      assertThat(b.number("/loads")).isZero();
      assertThat(own.number("/loads")).isEqualTo(CachingIT.CALLS);
    }
  }

  private static List<String> jars() throws IOException {
    try (Stream<Path> files = Files.list(JARS)) {
      return files.map(Path::toString).toList();
    }
  }

  private static String token(String page) {
    return page.substring(page.lastIndexOf(' ')).strip();
  }

  private static SiteNode launch(LocalCluster servers) throws IOException {
    return SiteNode.launch(
        servers,
        jars(),
        OlderSite.class,
        "--server.servlet.session.timeout=10m",
        "--spring.security.user.name=ada",
        "--spring.security.user.password=" + Site.PASSWORD,
        "--management.endpoint.health.show-details=always");
  }
}
