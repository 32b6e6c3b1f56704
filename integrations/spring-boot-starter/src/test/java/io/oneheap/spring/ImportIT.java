package io.oneheap.spring;

import static io.oneheap.spring.OnTripSite.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.example.moving.MovingSite;
import io.oneheap.cluster.LocalCluster;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A site takes over the sessions of another store, whose attributes come deserialized. */
@Timeout(300)
class ImportIT {
  private static final String BASKET = "[1A, 1B, 1C] [1C, 1B, 1A] {MONDAY=[early]} true";
  private static final int MANY = 8000;

  /** More than the batches that an import has under way. */
  private static final int A_STRETCH = 1100;

  @TempDir Path directory;

  private static SiteNode launch(LocalCluster servers) {
    return SiteNode.launch(servers, SiteNode.JVM, MovingSite.class);
  }

  private static CompletableFuture<HttpResponse<String>> inBackground(SiteNode node, String path) {
    Client operator = new Client();
    return operator.send(operator.request(node, path), BodyHandlers.ofString());
  }

  @Test
  void sessionsKeepTheirIdsTimesAndLogins_andARepeatUndoesNothing() throws IOException {
    try (LocalCluster servers = LocalCluster.start(directory, SiteNode.SERVERS.withSize(1));
        SiteNode site = launch(servers)) {
      String all =
          "/import?ids=plain-60,plain-62,plain-62,plain-7,endless-9,expired-1,missing-1,odd-60,"
              + "garbled-1";
      assertThat(site.awaitServing().get(all))
          .startsWith("4 imported, 1 known, 2 gone, 2 refused")
          .contains("session odd..., attribute legacy: ", "Vector", "Cannot deserialize");
      assertThat(site.number("/count")).isEqualTo(4);
      assertThat(site.get("/times?id=plain-60")).isEqualTo(MovingSite.CREATED + " PT1M PT1H");
      assertThat(site.get("/times?id=endless-9")).endsWith(" PT-1S");
      assertThat(site.get("/ofUser?name=user15")).isEqualTo("[\"plain-60\",\"plain-62\"]");

      Client shopper = Client.withSession("plain-60");
      assertThat(shopper.get(site, "/basket")).isEqualTo("user15 " + BASKET);
      shopper.get(site, "/basket?add=2A");
      Client.withSession("plain-62").get(site, "/end");
      Client.withSession("plain-7").get(site, "/rename");
      assertThat(site.get(all)).startsWith("0 imported, 5 known, 2 gone, 2 refused");
      assertThat(shopper.get(site, "/basket")).contains("[1A, 1B, 1C, 2A] [2A, 1C, 1B, 1A]");
      for (String id : List.of("plain-62", "plain-7", "odd-60")) {
        assertThat(Client.withSession(id).get(site, "/basket")).isEqualTo("no session");
      }

      site.get("/forget");
      assertThat(site.get("/import?ids=plain-60,plain-62")).startsWith("1 imported, 1 known");
      assertThat(shopper.get(site, "/basket")).contains("2A");

      assertThat(site.get("/import?ids=mixed-1")).startsWith("1 imported");
      assertThat(Client.withSession("mixed-1").get(site, "/hasAllKinds")).isEqualTo("true");

      site.get("/import?ids=plain-100,plain-102");
      Client moved = Client.withSession("plain-102");
      moved.get(site, "/basket");
      site.get("/logOutInOldStore?ids=plain-100,plain-102");
      assertThat(site.get("/import?ids=plain-100,plain-102"))
          .startsWith("0 imported, 1 known, 1 gone");
      assertThat(Client.withSession("plain-100").get(site, "/basket")).isEqualTo("no session");
      assertThat(moved.get(site, "/basket")).endsWith(BASKET);

      site.get("/import?ids=recent-0");
      Client prompt = Client.withSession("recent-0");
      prompt.get(site, "/basket?add=2A");
      site.get("/logOutInOldStore?ids=recent-0");
      assertThat(site.get("/import?ids=recent-0")).startsWith("0 imported, 1 known, 0 gone");
      assertThat(prompt.get(site, "/basket")).contains("2A");

      assertThat(site.get("/import?ids=brief-0")).startsWith("1 imported");
      await(() -> site.get("/expired").equals("[\"brief-0\"]"));
    }
  }

  @Test
  void anImportOutlastsAPause_itsNodesDeath_andAFailover_whileVisitorsShop() throws IOException {
    String all = "/importAll?kind=plain&count=" + MANY;
    try (LocalCluster servers = LocalCluster.start(directory, SiteNode.SERVERS);
        SiteNode doomed = launch(servers);
        SiteNode site = launch(servers)) {
      site.awaitServing();
      var first = inBackground(doomed.awaitServing(), all);
      await(() -> site.number("/count") > 0);
      doomed.process().freeze();
      site.get("/import?ids=plain-0"); // It needs a lock of that node's, and so outwaits its lease.
      doomed.process().thaw();
      long atThaw = site.number("/count");
      await(() -> first.isDone() || site.number("/count") > atThaw + A_STRETCH);
      assertThat(first.thenApply(HttpResponse::body)).isNotDone();
      doomed.close();
      long left = site.number("/count");

      var rest = inBackground(site, all);
      await(() -> site.number("/count") > left);
      servers.active().kill();
      assertThat(rest).as("the import at the failover").isNotDone();
      int visits = 0;
      for (; !rest.isDone() || visits == 0; visits++) {
        comeEarly(site, MANY - 1 - visits);
      }

      assertThat(rest.join().body())
          .endsWith(" known, 0 gone, 0 refused")
          .doesNotContain(" 0 known");
      assertThat(site.get(all)).isEqualTo("0 imported, " + MANY + " known, 0 gone, 0 refused");
      assertThat(site.number("/whole")).isEqualTo(MANY - visits / 2);
      for (int number = MANY - visits; number < MANY; number++) {
        assertThat(Client.withSession("plain-" + number).get(site, "/basket"))
            .contains(number % 2 == 0 ? "no session" : "[1A, 1B, 1C, 2A]");
      }
    }
  }

  /** A visitor comes before the import has got there, and then shops or logs out. */
  private static void comeEarly(SiteNode site, int number) {
    site.get("/import?ids=plain-" + number);
    Client visitor = Client.withSession("plain-" + number);
    assertThat(visitor.get(site, "/basket")).endsWith(BASKET);
    visitor.get(site, number % 2 == 0 ? "/end" : "/basket?add=2A");
  }

  @Test
  void aFullHeapStopsTheImport_andKeepsWhatItHasSaved() throws IOException {
    var spec = SiteNode.SERVERS.withSize(1).withArguments(any -> List.of("--capacity", "16m"));
    try (LocalCluster servers = LocalCluster.start(directory, spec);
        SiteNode site = launch(servers)) {
      assertThat(site.awaitServing().get("/importAll?kind=plain&count=100000"))
          .contains("NoRoomForSessionException");
      assertThat(site.number("/whole")).isPositive().isEqualTo(site.number("/count"));
    }
  }
}
