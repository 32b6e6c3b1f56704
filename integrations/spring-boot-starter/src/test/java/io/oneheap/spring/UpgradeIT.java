package io.oneheap.spring;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.cluster.Await;
import io.oneheap.cluster.ClusterSpec;
import io.oneheap.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Opens backups of two sessions that the test site stored with releases 54028c1, 61f5d626, 6a3c0785
 * and 034860e4.
 */
@Timeout(180)
class UpgradeIT {
  private static final Path BACKUP = Path.of("src/test/resources/first-release-sessions.backup");

  /** Logged in, with a cart, a copied attribute and a timeout of 63 years. */
  private static final String LASTING = "a7064d0c-f798-4ed1-85d0-c996414369f4";

  /** A stored copy stays one, though this release would share or refuse its attribute. */
  private static final String NONE_LISTED = "--oneheap.session.copied-attributes=";

  /** Had 20 s left. */
  private static final String OVERDUE = "e00e1c08-fdf0-4dad-8301-b932629aa837";

  @Test
  void storedSessionsOpenWhole_andExpire(@TempDir Path directory) throws IOException {
    ClusterSpec spec = SiteNode.SERVERS.withSize(1);
    LocalCluster.restore(directory, spec, BACKUP, (done, total) -> {});
    try (LocalCluster servers = LocalCluster.start(directory, spec);
        SiteNode node = SiteNode.launch(servers, SiteNode.JVM, NONE_LISTED)) {
      node.awaitServing();
      assertThat(Instant.parse(node.get("/accessed?id=" + LASTING)))
          .isBetween("2027-01-05T06:50:00Z", "2027-01-05T06:51:00Z");
      assertThat(node.get("/sessions?name=ada")).isEqualTo("[" + LASTING + "]");

      Client user = Client.withSession(LASTING);
      assertThat(user.get(node, "/private/name")).isEqualTo("ada");
      assertThat(user.get(node, "/increment")).isEqualTo("2");
      assertThat(user.get(node, "/more?line=1")).isEqualTo("2");
      assertThat(user.get(node, "/tag?tag=two")).isEqualTo("[one, two]");

      assertThat(
              Await.within(Duration.ofSeconds(90), () -> node.events("destroyed " + OVERDUE) == 1))
          .isTrue();
    }
  }

  /** The same two kinds of session. The first has a few more attributes. */
  @ParameterizedTest
  @CsvSource({
    "third-format-sessions, 92439801-09a0-4d0b-ab90-dc4c59fb15c1, bb32515f-9f32-463b-a0a8-faec6d6ad376",
    "fourth-format-sessions-on-1, b0dbd115-94d7-417a-acaf-095e40f647f1, f6fb71e9-8a78-474f-86b7-1af79c842f7f",
    "fourth-format-sessions-on-3, eeacb2bc-48dd-4d5e-b79d-6c17c42530d2, 4b837f77-91b1-44e0-97e5-5d3a85103d4a",
    "fifth-format-sessions-on-1, a63295b1-164b-478d-a458-6084456e0884, 41973ece-542a-48fe-8972-2aa2a2f2e27a"
  })
  void sessionsOfLaterFormatsOpenWhole_andExpire(
      String file, String lasting, String overdue, @TempDir Path directory) throws IOException {
    Path backup = Path.of("src/test/resources", file + ".backup");
    ClusterSpec spec = SiteNode.SERVERS.withSize(1).withStripes(3);
    LocalCluster.restore(directory, spec, backup, (done, total) -> {});
    try (LocalCluster servers = LocalCluster.start(directory, spec);
        SiteNode node = SiteNode.launch(servers, SiteNode.JVM, NONE_LISTED)) {
      node.awaitServing();
      assertThat(node.get("/sessions?name=ada")).isEqualTo("[" + lasting + "]");

      Client user = Client.withSession(lasting);
      assertThat(user.get(node, "/private/name")).isEqualTo("ada");
      assertThat(user.get(node, "/increment")).isEqualTo("2");
      assertThat(user.get(node, "/more?line=1")).isEqualTo("2");
      assertThat(user.get(node, "/tag?tag=two")).isEqualTo("[one, two]");
      assertThat(user.get(node, "/get?name=hold")).isEqualTo("Hold[seat=7A]");
      assertThat(user.get(node, "/stay")).startsWith("10 Europe/Paris 2 ");

      assertThat(
              Await.within(Duration.ofSeconds(90), () -> node.events("destroyed " + overdue) == 1))
          .isTrue();
    }
  }
}
