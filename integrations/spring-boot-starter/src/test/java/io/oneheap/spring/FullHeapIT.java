package io.oneheap.spring;

import static io.oneheap.spring.OnTripSite.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.cluster.LocalCluster;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Idle visitors fill the heap, and a customer must still be able to book. */
@Timeout(300)
class FullHeapIT {
  @Test
  void newSessionsAreRefusedFirst_untilOldOnesExpire(@TempDir Path directory) throws IOException {
    var spec = SiteNode.SERVERS.withArguments(any -> List.of("--capacity", "16m"));
    try (LocalCluster servers = LocalCluster.start(directory, spec);
        SiteNode site = SiteNode.launch(servers, SiteNode.JVM)) {
      Client customer = new Client();
      customer.get(site.awaitServing(), "/increment");

      List<Client> idle = Stream.generate(Client::new).limit(55).toList();
      idle.forEach(each -> each.get(site, "/browse?bytes=200000"));

      while (site.get("/health").equals("UP")) {
        assertThat(browse(site).statusCode()).isEqualTo(200);
      }
      assertThat(site.get("/liveness")).contains("percentFull=8", "newSessions=admitted");
      while (browse(site).statusCode() == 200) {
        assertThat(site.get("/health")).isEqualTo("NEARLY_FULL");
      }
      assertOnlyStrangersAreRefused(site, customer, "1A");
      assertThat(new Client().get(site, "/book?seat=1B"))
          .as("paid, with no session")
          .isEqualTo("2");
      assertThat(new Client().visit(site, "/takeSeat").statusCode()).isEqualTo(503);
      assertThat(site.number("/seatsTaken")).isZero();

      servers.active().kill();
      assertOnlyStrangersAreRefused(site, customer, "2A");
      try (SiteNode fresh = SiteNode.launch(servers, SiteNode.JVM)) {
        assertOnlyStrangersAreRefused(fresh.awaitServing(), customer, "3A");
      }

      assertThat(firstFailedBooking(site).statusCode()).as("paid, from 95%").isEqualTo(500);

      idle.forEach(each -> each.get(site, "/timeout?seconds=1"));
      await(() -> site.get("/health").equals("UP"));
      assertThat(browse(site).statusCode()).isEqualTo(200);
    }
  }

  /** Each takes about a 4,000th of the heap. */
  private static HttpResponse<String> firstFailedBooking(SiteNode site) {
    return Stream.iterate(0, seat -> seat + 1)
        .map(seat -> new Client().visit(site, "/book?seat=" + seat))
        .filter(answer -> answer.statusCode() != 200)
        .findFirst()
        .orElseThrow();
  }

  private static HttpResponse<String> browse(SiteNode site) {
    return new Client().visit(site, "/browse?bytes=2000");
  }

  private static void assertOnlyStrangersAreRefused(SiteNode site, Client customer, String seat) {
    customer.get(site, "/book?seat=" + seat);
    assertThat(customer.get(site, "/get?name=receipt")).isEqualTo(seat);
    HttpResponse<String> refused = browse(site);
    assertThat(refused.statusCode()).isEqualTo(503);
    assertThat(refused.headers().firstValue("Set-Cookie")).isEmpty();
    assertThat(site.get("/health")).isEqualTo("NEARLY_FULL");
    assertThat(site.get("/liveness")).startsWith("CORRECT").contains("newSessions=refused");
    assertThat(site.number("/meter?named=oneheap.sessions.refused")).isPositive();
  }
}
