package io.oneheap.spring;

import static io.oneheap.spring.Client.location;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each user may have one session, whatever kind of login that has. */
class LoginIndexIT extends OnTripSite {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRenamedLoginIsFoundByItsNewName(boolean inPlace) {
    assertThat(logsIn(user, a, "old" + gate)).isTrue();
    user.get(a, "/own/rename?to=new" + gate + "&inPlace=" + inPlace);

    assertThat(b.number("/sessionsOf?name=new" + gate)).isOne();
    assertThat(b.number("/sessionsOf?name=old" + gate)).isZero();
    assertThat(logsIn(new Client(), b, "new" + gate)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"customer", "clerk", "text"})
  void aLoginWithANameOfItsOwnIsLimited(String name) {
    assertThat(logsIn(user, a, name)).isTrue();

    assertThat(logsIn(new Client(), a, name)).isFalse();
    assertThat(logsIn(new Client(), b, name)).isFalse();
    assertThat(logsIn(new Client(), b, name + "2")).as("another user").isTrue();
    assertThat(b.number("/sessionsOf?name=" + name)).isOne();

    user.get(b, "/invalidate");
    assertThat(logsIn(new Client(), a, name)).isTrue();
  }

  @Test
  void aLoginWithNoLimitNeitherHashesNorPrintsItsPrincipal() {
    var answer = user.post(a, "/unlimited/login", "none", Client.credentials(gate));

    assertThat(location(answer)).endsWith("/");
    assertThat(user.get(b, "/unlimited/name")).isEqualTo(gate);
    assertThat(b.number("/sessionsOf?name=" + gate)).isOne();
  }

  /** No visitor comes meanwhile, whose request would make a node let go of anything. */
  @Test
  void aPurgeErasesTheNameOfALoginThatHasEndedOrExpired() throws IOException {
    Client idler = new Client();
    assertThat(logsIn(idler, b, "idler" + gate)).isTrue();
    assertThat(logsIn(user, a, "user" + gate)).isTrue();
    assertThat(Purge.filesWith("user" + gate, servers)).isNotEmpty();
    user.get(a, "/invalidate");
    long sessions = a.number("/storedSessions");
    idler.get(b, "/timeout?seconds=1");
    await(() -> a.number("/storedSessions") < sessions);

    // A node would rest for a hundred times as long as its JVM's collector has paused it.
    Purge.run(servers, () -> List.of(a, b).forEach(node -> node.get("/collect")));

    assertThat(Purge.filesWith("user" + gate, servers)).isEmpty();
    assertThat(Purge.filesWith("idler" + gate, servers)).isEmpty();
  }

  private static boolean logsIn(Client client, SiteNode node, String name) {
    String next = location(client.post(node, "/own/login", "none", Client.credentials(name)));
    assertThat(next).doesNotStartWith("status");
    return !next.endsWith("error");
  }
}
