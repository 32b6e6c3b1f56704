package io.oneheap.spring;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.cluster.Await;
import io.oneheap.cluster.LocalCluster;
import java.io.IOException;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What each kind of request asks of the servers, for a logged-in user with a cart. */
@Timeout(180)
class CostsIT {
  private static final int REQUESTS = 15;

  // The places of the counters.
  private static final int SAVES = 0;
  private static final int GRANTS = 1;
  private static final int FETCHES = 2;
  private static final int LOCK_WAITS = 3;

  private static LocalCluster servers;
  private static SiteNode a;
  private static SiteNode b;

  private final Client user = new Client();
  private String id;
  private Client visitor;
  private String token;

  private record Costs(long saves, long grants, long fetches) {}

  @BeforeAll
  static void start(@TempDir Path directory) throws IOException {
    servers = LocalCluster.start(directory, SiteNode.SERVERS.withSize(1).withStripes(1));
    a = SiteNode.launch(servers, SiteNode.JVM);
    b = SiteNode.launch(servers, SiteNode.JVM);
    a.awaitServing();
    b.awaitServing();
  }

  @AfterAll
  static void stop() {
    a.close();
    b.close();
    servers.killAll();
  }

  @BeforeEach
  void begin() {
    user.get(a, "/open?lines=5");
    user.logIn(a, "counted");
    id = user.get(a, "/id");
  }

  @Test
  void aReadCostsNothing() {
    assertThat(costsOf(() -> {}, () -> user.get(a, "/page"))).isEqualTo(new Costs(0, 0, 0));
  }

  @Test
  void aChangeCostsOneSave() {
    assertThat(costsOf(() -> {}, () -> change(a))).isEqualTo(new Costs(1, 0, 0));
  }

  @Test
  void aChangeAfterAPauseCostsTwoSaves() {
    Costs costs = costsOf(() -> age(120), () -> change(a));

    assertThat(costs).isEqualTo(new Costs(2, 0, 0));
    assertThat(Instant.parse(a.get("/accessed?id=" + id))).isAfter(Instant.now().minusSeconds(100));
  }

  @Test
  void aChangeTakesAnAccessAlongBeforeThatIsDue_andAReadDoesNot() {
    assertThat(costsOf(() -> age(30), () -> user.get(a, "/page"))).isEqualTo(new Costs(0, 0, 0));
    Instant start = Instant.now();

    assertThat(costsOf(() -> age(30), () -> change(a))).isEqualTo(new Costs(1, 0, 0));
    assertThat(Instant.parse(a.get("/accessed?id=" + id))).isAfter(start);
  }

  @Test
  void aSessionInALongRequestOutlivesItsOldDeadline() {
    String twin = new Client().get(a, "/open?lines=0");
    int almostTooLong = 1800 + 1800 / 32 - 20;
    age(almostTooLong);
    a.get("/age?id=" + twin + "&seconds=" + almostTooLong);
    var request = user.send(user.request(a, "/linger"), BodyHandlers.ofString());
    try {
      assertThat(
              Await.within(
                  Duration.ofSeconds(90), () -> b.get("/exists?id=" + twin).equals("false")))
          .isTrue();
      assertThat(b.get("/exists?id=" + id)).isEqualTo("true");
    } finally {
      a.get("/release");
    }
    assertThat(request.join().body()).isEqualTo(id);
    assertThat(user.get(b, "/id")).isEqualTo(id);
  }

  @ParameterizedTest
  @ValueSource(strings = {"snapshot", "atomically"})
  void aPageThatOnlyReadsCanFlushAfterAPause(String in) {
    age(120);

    assertThat(user.get(a, "/flushIn?in=" + in)).isEqualTo("true");
  }

  @Test
  void anotherNodesChangesComeWithTheGrant() {
    Costs costs = costsOf(() -> change(b), () -> change(a));

    assertThat(costs).isIn(new Costs(1, 0, 0), new Costs(1, 1, 0));
  }

  @Test
  void aNewSessionCostsTwoSavesAndTheGrantOfItsId() {
    assertThat(costsOf(() -> {}, () -> a.get("/open?lines=5"))).isEqualTo(new Costs(2, 1, 0));
  }

  @Test
  void aLoginCostsOneSave() {
    Runnable logIn = () -> visitor.post(a, "/login", token, Client.credentials(token));

    assertThat(medianOf(SAVES, this::newVisitor, logIn)).isOne();
  }

  @Test
  void aLogoutAsksForItsLocksTogether() {
    Runnable logIn =
        () -> {
          newVisitor();
          visitor.post(a, "/login", token, Client.credentials(token));
          token = visitor.get(a, "/token");
        };

    assertThat(medianOf(LOCK_WAITS, logIn, () -> visitor.post(a, "/logout", token, "")))
        .isLessThan(3);
  }

  private void newVisitor() {
    visitor = new Client();
    token = visitor.get(a, "/token");
  }

  private void age(int seconds) {
    a.get("/age?id=" + id + "&seconds=" + seconds);
  }

  private void change(SiteNode node) {
    user.get(node, "/more?line=1");
  }

  private static Costs costsOf(Runnable preparation, Runnable request) {
    List<long[]> all = measure(preparation, request);
    return new Costs(median(all, SAVES), median(all, GRANTS), median(all, FETCHES));
  }

  private static long medianOf(int counter, Runnable preparation, Runnable request) {
    return median(measure(preparation, request), counter);
  }

  /** Returns what each request has added to the counters of {@link #a}. */
  private static List<long[]> measure(Runnable preparation, Runnable request) {
    List<long[]> all = new ArrayList<>();
    while (all.size() < REQUESTS) {
      preparation.run();
      long[] before = counters();
      request.run();
      long[] after = counters();
      Arrays.setAll(after, counter -> after[counter] - before[counter]);
      all.add(after);
    }
    return all;
  }

  private static long[] counters() {
    return Stream.of(a.get("/costs").split(" ")).mapToLong(Long::parseLong).toArray();
  }

  /** Not the most, since the clock's saves share the counters. */
  private static long median(List<long[]> all, int counter) {
    return all.stream().mapToLong(each -> each[counter]).sorted().toArray()[all.size() / 2];
  }
}
