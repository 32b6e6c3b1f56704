package io.oneheap.spring;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.cluster.Await;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;

/** What was got with the id from before a login does not reach the logged-in session. */
class OldIdsIT extends OnTripSite {
  @Override
  String[] settings() {
    return new String[] {"--oneheap.session.copied-attributes=trip", "--trips.old-ids=true"};
  }

  @CartesianTest
  void aLongPollIsRefusedAfterTheLogin(
      @Values(
              strings = {
                "read",
                "names",
                "write",
                "timeout",
                "invalidate",
                "readFound",
                "rotateFound"
              })
          String act,
      @Values(booleans = {false, true}) boolean onItsNode) {
    var poll = paused("/old/poll?act=" + act);
    logIn(onItsNode ? a : b, "").join();

    assertThat(resume(poll).body()).isEqualTo("refused");
    assertUntouched();
  }

  @CartesianTest
  void aCallThatMeetsTheLoginGetsNothingOfIt(
      @Values(strings = {"read", "invalidate", "delete", "find"}) String act,
      @Values(booleans = {false, true}) boolean onItsNode) {
    SiteNode node = onItsNode ? a : b;
    var poll = paused("/old/poll?act=" + act);
    var login = logIn(node, "after=login" + gate);
    await(() -> node.events("at login" + gate) == 1);
    a.get("/release?gate=" + gate);
    await(() -> a.events("acting " + gate) == 1);
    Await.within(Duration.ofMillis(1500), poll::isDone); // A look-up waits 1 s for a writer.
    node.get("/release?gate=login" + gate);
    login.join();

    assertThat(poll.join().body())
        .isEqualTo(
            switch (act) {
              case "find" -> id;
              case "delete" -> "done";
              default -> "refused";
            });
    assertUntouched();
  }

  @Test
  void itsChangeToACopyFailsTheLongPoll() {
    var poll = paused("/old/poll?act=copy");
    logIn(b, "").join();

    assertThat(resume(poll).statusCode()).isEqualTo(500);
    assertUntouched();
  }

  @Test
  void aWalkOfAllSessionsFollowsTheLogin() {
    var poll = paused("/old/poll?act=readListed");
    logIn(a, "").join();
    assertThat(resume(poll).body()).isEqualTo("done");
  }

  @Test
  void soDoesTheSessionThatAListenerKept() {
    logIn(b, "").join();
    a.get("/old/kick?firstId=" + id);
    assertThat(user.get(b, "/id")).isEqualTo("none");
  }

  private void assertUntouched() {
    assertThat(user.get(b, "/ousting/name")).isEqualTo("admin");
    assertEverywhere("10 ");
  }

  private CompletableFuture<?> logIn(SiteNode node, String query) {
    return logIn(user, node, query);
  }
}
