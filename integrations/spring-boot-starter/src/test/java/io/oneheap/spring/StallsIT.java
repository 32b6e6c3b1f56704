package io.oneheap.spring;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.cluster.Await;
import io.oneheap.cluster.LocalServer;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A request that comes in time keeps its session, though a fault holds it up past the deadline. */
class StallsIT extends OnTripSite {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final String SHORTEN = "/timeout?seconds=" + TIMEOUT.toSeconds();

  @Test
  void anOutageEndsOnlyTheSessionsThatWereIdle() {
    Client idle = new Client();
    Client browsing = new Client();
    String browsingId = browsing.get(b, "/begin");
    idle.get(b, SHORTEN);
    browsing.get(a, SHORTEN);
    user.get(a, SHORTEN);

    servers.servers().forEach(LocalServer::freeze);
    var timely = send(b, "/id");
    browsing.get(b, "/servlet/nothing");
    Await.sleep(TIMEOUT.minusSeconds(5));
    browsing.get(b, "/servlet/nothing");
    Await.sleep(Duration.ofSeconds(7));
    browsing.get(b, "/servlet/nothing");
    var later = send(a, "/id");
    servers.servers().forEach(LocalServer::thaw);

    assertThat(timely.join().body()).isEqualTo(id);
    assertThat(later.join().body()).isEqualTo(id);
    assertThat(browsing.get(a, "/id")).isEqualTo(browsingId);
    assertThat(idle.get(a, "/id")).isEqualTo("none");
  }

  @Test
  void aSlowRequestIsAnAccessBeforeItAsksForItsSession() {
    user.get(b, "/timeout?seconds=20");
    Await.sleep(Duration.ofSeconds(12));
    var slow = paused("/servlet/idAfterGate");
    Await.sleep(Duration.ofSeconds(10));

    String seenElsewhere = user.get(b, "/id");
    assertThat(resume(slow).body()).isEqualTo(id).isEqualTo(seenElsewhere);
  }

  @Test
  @ExpectedToFail(value = "stalled-request-loses-session", withExceptions = AssertionError.class)
  void nobodyEndsASessionWhoseRequestWaitsOnAPausedNode() {
    user.get(b, "/timeout?seconds=2");
    var timely = paused("/servlet/idAfterGate");
    a.process().freeze();
    try {
      Await.sleep(Duration.ofSeconds(3));
      user.get(b, "/id");
    } finally {
      a.process().thaw();
    }
    assertThat(resume(timely).body()).isEqualTo(id);
  }
}
