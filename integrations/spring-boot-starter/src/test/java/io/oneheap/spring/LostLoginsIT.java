package io.oneheap.spring;

import static io.oneheap.spring.Client.location;
import static org.assertj.core.api.Assertions.assertThat;

import com.example.trips.TripSite;
import io.oneheap.cluster.Await;
import java.io.IOException;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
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
    return new String[] {
      "--oneheap.session.copied-attributes=trip",
      "--server.shutdown=immediate",
      "--oneheap.session.unlocked-paths=/unlocked/**"
    };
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
  @ExpectedToFail(value = "login-stalls-session-lookups", withExceptions = AssertionError.class)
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

  /** Under "/own" and at the root, a limit of one session refuses a further login. */
  @CartesianTest
  void aLoginWhoseAnswerIsLostLeavesTheCart(
      @Values(strings = {"", "/ousting", "/migrating", "/own", "/unlimited"}) String area,
      @Values(booleans = {false, true}) boolean seesLoginPage) {
    String name = "customer" + gate;
    user.get(a, "/add?seat=4C");
    Client lost = user.copy();
    for (SiteNode node : List.of(a, b)) {
      lost = user.copy();
      logInAs(name, area, lost, node, "").join();
      assertThat(user.get(b, "/id")).isEqualTo("none");
      if (seesLoginPage) {
        user.get(b, "/timeout?seconds=600");
        assertThat(user.get(b, "/ousting/name")).isEqualTo("nobody");
      }
    }
    Client planter = user.copy();
    assertThat(location(logInAs(name, area, user, b, "then=write").join())).endsWith("/");

    assertEverywhere("9 4C");
    user.get(a, "/add?seat=5D");
    assertEverywhere("9 4C5D");
    assertThat(List.of(planter, lost)).map(it -> it.get(a, "/id")).containsOnly("none");
    assertThat(user.get(a, "/ousting/name")).isEqualTo(name);
    assertThat(a.number("/sessionsOf?name=" + name)).isOne();
  }

  @Test
  void aPasswordTakesOverNoSecondFactorThatWasPassedAfterTheLogin() {
    user.get(a, "/basket");
    logIn(user, a, "").join();
    Client verified = user.copy();
    verified.get(a, "/secondFactor");
    logIn(user, b, "").join();

    assertThat(user.get(a, "/basket")).isEqualTo("[]");
    assertThat(verified.get(b, "/basket")).isEqualTo("[verified]");
  }

  @CartesianTest
  void norOneThatTheLoginItselfHasMarked(
      @Values(strings = {"/ousting", "/migrating"}) String area,
      @Values(strings = {"", "false"}) String markBefore) {
    user.get(a, "/verified?set=" + markBefore);
    logIn(area, user.copy(), a, "then=verify").join();
    logIn(area, user, b, "").join();

    assertThat(user.get(a, "/verified")).isEqualTo("null");
    assertEverywhere("10 ");
  }

  @CartesianTest
  void norOneThatItHasMarkedInAnOlderAttribute(
      @Values(strings = {"/ousting", "/migrating"}) String area,
      @Values(
              strings = {
                "markInBean:basket",
                "markInCopy:trip",
                "markInMap:marks",
                "replace:marks"
              })
          String howAndWhere) {
    String[] mark = howAndWhere.split(":");
    user.get(a, "/basket?add=" + gate);
    user.get(a, "/marks");
    logIn(area, user.copy(), a, "then=" + mark[0]).join();
    logIn(area, user, b, "").join();

    assertThat(user.get(a, "/names").toLowerCase(Locale.ROOT))
        .contains("train")
        .doesNotContain(mark[1]);
  }

  @Test
  @ExpectedToFail(value = "second-factor-mark-moves", withExceptions = AssertionError.class)
  void norOneThatATaskHasMarked() {
    norOneThatItHasMarkedInAnOlderAttribute("/ousting", "markInTask:marks");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/unlocked/poll", "/approve?withLock=true", "/approve?withLock=false"})
  void norASessionThatHasBeenUsedOrChangedSinceTheLogin(String use) {
    Client member = user.copy();
    logInAs(gate, "/unlimited", member, a, "").join();
    boolean isOwn = use.startsWith("/unlocked");
    (isOwn ? member : new Client()).get(a, isOwn ? use : use + "&name=" + gate);
    logInAs(gate, "/unlimited", user, b, "").join();

    assertThat(user.get(a, "/names")).doesNotContain("train");
    assertThat(member.get(b, "/names")).contains("train");
  }

  @Test
  void anotherKindOfLoginWithTheSameNameGetsNothing() {
    Client member = user.copy();
    logInAs(gate, "/ousting", member, a, "").join();
    logInAs(gate, "/unlimited", user, b, "").join();

    assertThat(user.get(a, "/names")).doesNotContain("train");
    assertThat(member.get(b, "/names")).contains("train");
  }

  @Test
  @ExpectedToFail(value = "crashed-login-loses-cart", withExceptions = AssertionError.class)
  void aLaterChangeOfIdWhoseAnswerIsLostLeavesTheCart() {
    logInAs(gate, "/ousting", user, a, "").join();
    user.get(b, "/add?seat=4C");
    user.copy().get(a, "/rotate");

    logInAs(gate, "/ousting", user, b, "").join();
    assertEverywhere("10 4C");
  }

  @Test
  void theOldIdGetsNothingAsAnotherUser_norOnceTheNewIdIsUsed() {
    Client stranger = user.copy();
    Client late = user.copy();
    logIn(user, a, "").join();
    logInAs(gate, "/ousting", stranger, b, "").join();
    assertEverywhere("10 ");
    logIn(late, b, "").join();

    assertThat(List.of(stranger, late))
        .map(it -> it.get(a, "/names"))
        .noneMatch(it -> it.contains("train"));
    assertEverywhere("10 ");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBasketThatWasMadeSinceIsKept_unlessItIsEmpty(boolean isFilled) {
    user.get(a, "/basket?add=" + gate);
    logIn(user.copy(), a, "").join();
    user.get(a, isFilled ? "/basket?add=5D" : "/basket");
    logIn(user, b, "").join();

    assertThat(user.get(a, "/basket")).isEqualTo(isFilled ? "[5D]" : "[" + gate + "]");
    assertThat(b.events("destroyed %5B" + gate + "%5D")).isEqualTo(isFilled ? 1 : 0);
    assertEverywhere("10 ");
  }

  @Test
  void aNodeThatDiesDuringARepeatedLoginLeavesTheCartToo() throws Exception {
    user.get(a, "/add?seat=4C");
    try (SiteNode doomed = third()) {
      logIn(user.copy(), a, "").join();
      user.get(doomed, "/names");
      var login = logIn(user, doomed, "then=list&after=" + gate);
      await(() -> doomed.events("at " + gate) == 1);
      doomed.process().kill();
      await(login::isDone);
    }
    assertThat(user.get(b, "/id")).as("once the repeated login is saved").isEqualTo("none");
    logIn(user, b, "").join();
    assertEverywhere("10 4C");
  }

  @Test
  void aLoginsAnswerThatIsOnlyLateStillLeadsToTheCart() {
    Client repeat = user.copy();
    logIn(user, a, "").join();
    logIn(repeat, b, "").join();

    logIn(user, a, "").join();
    assertEverywhere("10 ");
  }

  @Test
  void loginsWithTheCookieOfAnEndedSessionLeaveEachOtherAlone() {
    List<Client> tabs = List.of(user.copy(), user.copy());
    user.get(a, "/invalidate");
    tabs.forEach(tab -> logIn(tab, a, "").join());

    assertThat(tabs).map(tab -> tab.get(b, "/ousting/name")).containsOnly("admin");
  }

  @Test
  void anOrphanExpires() {
    user.get(a, "/timeout?seconds=3");
    logInAs(gate, "/ousting", user.copy(), a, "").join();
    await(() -> a.events("ended of " + gate) + b.events("ended of " + gate) == 1);

    logInAs(gate, "/ousting", user, b, "").join();
    assertThat(user.get(a, "/names")).doesNotContain("train");
  }

  @Test
  @ExpectedToFail(value = "crashed-login-loses-cart", withExceptions = AssertionError.class)
  void aChangeOfIdWithNoUserWhoseAnswerIsLostLeavesTheCart() {
    user.copy().get(a, "/rotate");
    logIn(user, b, "").join();
    assertEverywhere("10 ");
  }

  private SiteNode third() throws IOException {
    return SiteNode.launch(servers, SiteNode.JVM, TripSite.class, settings()).awaitServing();
  }
}
