package io.oneheap.spring;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;

/** The browser, the listeners and expiry all follow the fate of an atomic body. */
class BodiesIT extends OnTripSite {
  @Override
  String[] settings() {
    return new String[] {"--oneheap.session.copied-attributes=trip", "--trips.bodies=true"};
  }

  @CartesianTest
  void aBodyThatThrowsLeavesTheSessionAsItWas(
      @Values(strings = {"/body", "/body/onWorker", "/body/nested"}) String page,
      @Values(
              strings = {
                "invalidate",
                "rotate,rotate",
                "drop,note,trip,login",
                "note,rotate,drop,invalidate,hold,rotate"
              })
          String steps) {
    user.get(a, "/add?seat=4C");
    user.get(a, path("/body", "hold", false));
    long listed = a.number("/body/listed");
    var answer = user.visit(a, path(page, steps, !page.endsWith("nested")));

    assertThat(answer.body()).isEqualTo(id);
    assertThat(answer.headers().allValues("Set-Cookie")).isEmpty();
    assertEverywhere("10 4C");
    assertThat(a.events("ended " + id) + a.events("also failed")).isZero();
    assertThat(a.get("/body/heard?id=" + id)).isEqualTo("null");
    assertThat(a.number("/body/listed")).isEqualTo(listed);
    assertThat(b.number("/sessionsOf?name=" + gate)).isZero();
    assertHolds(1);
  }

  @Test
  void anInnerBodyThatReturnsFollowsTheOuterOne() {
    var answer = user.visit(a, path("/body/nested", "hold,invalidate", true));

    assertThat(answer.headers().allValues("Set-Cookie")).isEmpty();
    assertThat(user.get(b, "/id")).isEqualTo(id);
    assertThat(a.events("ended " + id)).isZero();
    assertHolds(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/body", "/body/onWorker"})
  void aBodyThatReturnsEndsOneSessionAndBeginsAnother(String page) {
    user.get(a, path("/body", "hold,login", false));
    Client old = user.copy();
    String next = user.get(a, path(page, "invalidate,note,rotate,login", false));

    assertThat(old.get(b, "/id")).isEqualTo("none");
    assertThat(user.get(b, "/id")).isEqualTo(next).isNotEqualTo("none");
    assertThat(a.events("ended " + id)).isOne();
    assertThat(a.get("/body/heard?id=" + next)).isEqualTo(gate);
    assertThat(b.number("/sessionsOf?name=" + gate)).isOne();
    assertHolds(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listenersHearOfAnEndInATaskOnlyIfThatIsSaved(boolean fails) {
    a.get("/body/task?id=%s&fails=%s".formatted(id, fails));

    assertThat(user.get(b, "/id")).isEqualTo(fails ? id : "none");
    assertThat(ends(id)).isEqualTo(fails ? 0 : 1);
  }

  @Test
  void aSessionThatAFailedBodyBeganLeavesNothing_andOthersStillExpire() {
    long listed = a.number("/body/listed");
    var answer = new Client().visit(a, path("/body", "hold,brief", true));
    assertThat(a.number("/body/listed")).isEqualTo(listed);
    assertThat(answer.body()).isEqualTo("none");
    assertThat(answer.headers().allValues("Set-Cookie")).isEmpty();
    assertHolds(0);

    assertOthersExpireAfter(path("/body", "brief", true));
  }

  @Test
  void soDoTheyAfterABodyThatFailsOnceItsSessionIsFiled() {
    assertOthersExpireAfter(path("/body", "brief,failLast", false));
  }

  /** The two sessions of a round are due in the same second, unless one has just begun. */
  private void assertOthersExpireAfter(String failure) {
    for (int round = 0; round < 2; round++) {
      assertThat(new Client().get(a, failure)).isEqualTo("none");
      String other = new Client().get(a, path("/body", "brief", false));
      await(() -> ends(other) == 1);
    }
  }

  @Test
  void aSlowBodyThatBeganASessionHoldsUpNoOtherNewVisitor() {
    Client first = new Client();
    var slow = first.send(first.request(a, path("/body", "pause", false)), BodyHandlers.ofString());
    await(() -> a.events("at " + gate) == 1);
    Client second = new Client();
    try {
      await(second.send(second.request(a, "/begin"), BodyHandlers.ofString())::isDone);
    } finally {
      resume(slow);
    }
    assertThat(List.of(first, second)).map(it -> it.get(b, "/id")).doesNotContain("none");
  }

  private String path(String page, String steps, boolean fails) {
    return "%s?steps=%s&name=%s&fails=%s".formatted(page, steps, gate, fails);
  }

  private long ends(String session) {
    return a.events("ended " + session) + b.events("ended " + session);
  }

  /** The listener's count on the node must agree with its count in the heap. */
  private void assertHolds(int holds) {
    assertThat(a.events("bound " + gate) - a.events("unbound " + gate)).isEqualTo(holds);
    assertThat(b.number("/body/free?name=" + gate)).isEqualTo(10 - holds);
  }
}
