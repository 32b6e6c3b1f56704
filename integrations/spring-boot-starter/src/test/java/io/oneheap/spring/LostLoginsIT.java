package io.oneheap.spring;

import static io.oneheap.spring.Client.location;
import static org.assertj.core.api.Assertions.assertThat;

import com.example.trips.TripSite;
import io.oneheap.cluster.Await;
import java.io.IOException;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;

/** A login changes the session's id, and only its answer tells the visitor the new one. */
class LostLoginsIT extends OnTripSite {
  @Override
  String[] settings() {
    return new String[] {"--oneheap.session.copied-attributes=trip", "--server.shutdown=immediate"};
  }

  @ParameterizedTest
  @ValueSource(strings = {"/ousting", "/migrating"})
  void aNodeThatDiesDuringALoginLeavesTheCart_andTheOldIdSeesNothingOfTheLogin(String area)
      throws Exception {
    Client other = new Client();
    other.get(a, "/begin");
    try (SiteNode doomed = third()) {
      user.get(doomed, "/add?seat=4C");
      var unsaved = logIn(area, user, doomed, "then=write&after=" + gate);
      var saved = logIn(area, other, doomed, "then=block&after=" + gate);
      await(() -> doomed.events("at " + gate) == 2);
      doomed.process().kill();
      await(() -> unsaved.isDone() && saved.isDone());
    }

    assertThat(user.get(b, "/id")).isEqualTo(id);
    assertThat(user.get(b, "/ousting/name")).isEqualTo("nobody");
    assertEverywhere("10 4C");
    assertThat(other.get(b, "/id")).as("once any of the login is saved").isEqualTo("none");
  }

  @Test
  void aNodeThatIsStoppedAnswersTheLoginsThatHaveChangedAnId() throws Exception {
    try (SiteNode leaving = third()) {
      var login = logIn(user, leaving, "then=block&after=" + gate);
      await(() -> leaving.events("at " + gate) == 1);
      Client late = new Client();
      late.get(leaving, "/begin");

      ProcessHandle.of(leaving.process().pid()).orElseThrow().destroy();
      await(() -> late.visit(leaving, "/rotate").statusCode() == 503);
      leaving.get("/release?gate=" + gate);

      assertThat(location(login.join())).endsWith("/");
      assertEverywhere("9 ");
      assertThat(late.get(b, "/show")).isEqualTo("10 ");
    }
  }

  @Test
  void aLoginThatAnOutageFailsLeavesTheOldCookie() throws Exception {
    try (SiteNode hasty =
        SiteNode.launch(servers, SiteNode.JVM, TripSite.class, "--oneheap.timeout=5s")) {
      var login = logIn(user, hasty.awaitServing(), "after=" + gate);
      await(() -> hasty.events("at " + gate) == 1);
      servers.killAll();
      try {
        hasty.get("/release?gate=" + gate);
        login.join();
      } finally {
        hasty.process().kill();
        servers.startAll();
      }
    }
    assertEverywhere("10 ");
  }

  @ParameterizedTest
  @ValueSource(strings = {"nothing", "block", "list"})
  void aLoginThatIsAnsweredTakesTheSessionAlong(String then) {
    Client old = user.copy();
    var answer = user.post(a, "/login?then=" + then, "none", Client.credentials(gate));

    assertThat(answer.statusCode()).isEqualTo(302);
    assertThat(old.get(b, "/id")).isEqualTo("none");
    assertThat(user.get(b, "/name")).isEqualTo(gate);
    assertThat(b.number("/sessionsOf?name=" + gate)).isOne();
    assertThat(a.events(gate + " has 1")).isEqualTo(then.equals("list") ? 1 : 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"nothing", "block", "list"})
  void aLoginThatMigratesTakesTheCartAlong(String then) {
    user.get(a, "/add?seat=4C");
    Client old = user.copy();
    user.post(a, "/migrating/login?then=" + then, "none", Client.credentials(gate));

    assertThat(old.get(b, "/id")).isEqualTo("none");
    assertThat(user.get(b, "/name")).isEqualTo(gate);
    assertThat(b.number("/sessionsOf?name=" + gate)).isOne();
    assertThat(a.events("ended " + id)).isOne();
    assertEverywhere(then.equals("block") ? "9 4C" : "10 4C");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/ousting", "/migrating"})
  void aLoginThatCannotBeSavedLeavesTheCart(String area) {
    Client old = user.copy();
    assertThat(logIn(area, user, a, "then=fail").join().statusCode()).isEqualTo(500);

    assertEverywhere("10 ");
    assertThat(old.get(b, "/ousting/name")).isEqualTo("nobody");
  }

  @CartesianTest
  void aLoginLooksUpAnotherThatIsUnderWay_andSeesOnlyWhatIsSaved(
      @Values(strings = {"/ousting", "/migrating"}) String area,
      @Values(booleans = {false, true}) boolean isSaved,
      @Values(booleans = {false, true}) boolean onSameNode) {
    String then = isSaved ? "list" : "nothing";
    var other = logInAs("other" + gate, area, user, a, "then=%s&after=%s".formatted(then, gate));
    await(() -> a.events("at " + gate) == 1);
    SiteNode node = onSameNode ? a : b;
    Client second = new Client();
    second.get(node, "/begin");
    try {
      await(logInAs(gate, area, second, node, "then=find&id=" + id)::isDone);
    } finally {
      resume(other);
    }

    String seen = isSaved ? " found 0 and listed 200" : " found 200 and listed 0";
    assertThat(node.events(gate + seen)).isOne();
    assertThat(second.get(b, "/name")).isEqualTo(gate);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/ousting", "/migrating"})
  void aLoginsWorkerFindsItsSession(String area) {
    await(logInAs(gate, area, user, a, "then=findOnWorker")::isDone);

    assertThat(a.events(gate + " found 200 and listed 0")).isOne();
    assertThat(user.get(b, "/name")).isEqualTo(gate);
  }

  @Test
  @ExpectedToFail("login-stalls-session-lookups")
  void aPageLooksUpASessionWithoutWaitingForItsLogin() {
    var login = logIn(user, a, "after=" + gate);
    await(() -> a.events("at " + gate) == 1);
    Client other = new Client();
    var page = other.send(other.request(b, "/lookUp?name=x&id=" + id), BodyHandlers.ofString());
    boolean hasEnded = Await.within(Duration.ofSeconds(10), page::isDone);
    resume(login);
    page.join();

    assertThat(hasEnded).isTrue();
  }

  @Test
  @ExpectedToFail("crashed-login-loses-cart")
  void aLoginWhoseAnswerIsLostLeavesTheCart() {
    logIn(user.copy(), a, "").join();
    logIn(user, b, "").join();
    assertEverywhere("10 ");
  }

  private SiteNode third() throws IOException {
    return SiteNode.launch(servers, SiteNode.JVM, TripSite.class, settings()).awaitServing();
  }
}
