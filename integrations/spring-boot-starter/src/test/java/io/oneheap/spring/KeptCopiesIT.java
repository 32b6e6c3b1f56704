package io.oneheap.spring;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A write to a copy on a thread that its request does not save for is saved at once, or throws. */
class KeptCopiesIT extends OnTripSite {
  static final List<String> CHANGES =
      List.of(
          "field",
          "reflection",
          "element",
          "fill",
          "arraycopy",
          "list",
          "reference",
          "sort",
          "sublist",
          "iterator",
          "keys",
          "entry",
          "library",
          "text",
          "ownIterator",
          "ownEntries",
          "monitor");

  private String unchanged;

  @BeforeEach
  void order() {
    unchanged = user.get(a, "/order");
  }

  @ParameterizedTest
  @FieldSource("CHANGES")
  void aChangeIsSavedThoughTheLockHasLeftTheNode(String how) {
    paused("/changeKept?how=" + how).join();
    user.get(b, "/add?seat=1A");
    assertThat(outcome()).isEqualTo("saved");
    assertThat(user.get(b, "/order")).isEqualTo(b.get("/changed?how=" + how));
  }

  @ParameterizedTest
  @FieldSource("CHANGES")
  void aChangeToAnOutdatedObjectThrows(String how) {
    paused("/changeKept?how=" + how).join();
    user.get(b, "/changeNow?how=list");
    assertThat(outcome()).isEqualTo("refused");
    assertThat(user.get(a, "/order")).isEqualTo(b.get("/changed?how=list"));
  }

  @Test
  void aChangeThatALibraryMakesToAnOutdatedObjectThrows() {
    aChangeToAnOutdatedObjectThrows("inLibrary");
  }

  @Test
  @ExpectedToFail("The JDK's own code has no hooks")
  void aChangeThatTheJdkMakesToAnOutdatedObjectThrows() {
    aChangeToAnOutdatedObjectThrows("inJdk");
  }

  @Test
  void aChangeThrowsAfterTheNodeHasForgottenItsObject() {
    paused("/changeKept?how=field").join();
    user.get(b, "/changeNow?how=list");
    user.get(a, "/order");
    a.get("/collect");
    assertThat(outcome()).isEqualTo("refused");
  }

  @Test
  void aChangeIsSavedThoughAPollHasTakenTheObjectOver() {
    paused("/changeKept?how=field").join();
    var poll = send(a, "/pollOrder?gate=poll" + gate);
    await(() -> a.events("at poll" + gate) == 1);
    assertThat(outcome()).isEqualTo("saved");
    assertThat(user.get(b, "/order")).isEqualTo(b.get("/changed?how=field"));
    a.get("/release?gate=poll" + gate);
    assertThat(poll.join().statusCode()).isEqualTo(200);
  }

  @Test
  void aSocketThatKeepsTheObjectConfirmsOnlyWhatIsSaved() throws Exception {
    EchoSocket socket = new EchoSocket(user, a, "/seats");
    socket.echo("keep");
    user.get(b, "/show");
    assertThat(socket.echo("1A")).isEqualTo("1A");
    user.get(b, "/add?seat=2B");
    assertThat(socket.echo("3C")).isEqualTo("refused");
    assertThat(user.get(a, "/show")).isEqualTo("10 1A2B");
  }

  @Test
  void anUpToDateObjectThatTheNodeHasForgottenIsStillSaved() {
    paused("/changeKept?how=field").join();
    // This takes the object over and, having failed, leaves nothing.
    assertThat(send(a, "/failWithOrder").join().statusCode()).isEqualTo(500);
    a.get("/collect");
    assertThat(outcome()).isEqualTo("saved");
    assertThat(user.get(b, "/order")).isEqualTo(b.get("/changed?how=field"));
  }

  @Test
  void aSynchronizedMethodOfTheCopyIsSavedWhole() {
    paused("/paySlowly").join();
    a.get("/release?gate=" + gate);
    await(() -> a.events("at " + gate) == 2);
    assertThat(user.get(b, "/order")).isEqualTo(unchanged);
    assertThat(outcome()).isEqualTo("saved");
    assertThat(user.get(b, "/order")).isEqualTo(b.get("/changed?how=monitor"));
  }

  @ParameterizedTest
  @CsvSource({
    "/detachNote, /order",
    "/changeKept?how=field, /remove?name=order",
    "/changeKept?how=field, /logOut"
  })
  void whatHasLeftTheSessionIsTheProgramsToChange(String keep, String leave) {
    paused(keep).join();
    user.get(b, "/changeNow?how=list");
    user.get(b, leave);
    assertThat(outcome()).isEqualTo("saved");
  }

  @ParameterizedTest
  @CsvSource({"false, saved, 9 1A", "true, refused, '10 '"})
  void aWorkersAtomicallySavesAllOrNothing(boolean declined, String outcome, String shown) {
    paused("/takeKept?declined=" + declined).join();
    assertThat(outcome()).isEqualTo(outcome);
    assertThat(a.get("/saved?id=" + id)).isEqualTo(shown);
    assertThat(user.get(b, "/show")).isEqualTo(shown);
  }

  @Test
  void aRequestThatReadsACopySavesNoHalfOfAWorkersBlock() {
    assertThat(savedInMidBlockAfter("/show")).isEqualTo("10 ");
    assertThat(user.get(b, "/show")).isEqualTo("9 1A");
  }

  @Test
  @ExpectedToFail("A copy is saved whole, with the changes of both threads")
  void aRequestThatChangesACopySavesNoHalfOfAWorkersBlock() {
    assertThat(savedInMidBlockAfter("/add?seat=2B")).isIn("10 ", "10 2B");
  }

  private String savedInMidBlockAfter(String path) {
    paused("/takeSlowly").join();
    a.get("/release?gate=" + gate);
    await(() -> a.events("at " + gate) == 2);
    send(a, path).join();
    String saved = a.get("/saved?id=" + id);
    outcome();
    return saved;
  }

  @Test
  void aWorkersBlockThatChangesAnOutdatedCopySavesNothing() {
    paused("/takeKept?declined=false").join();
    user.get(b, "/add?seat=2B");
    assertThat(outcome()).isEqualTo("refused");
    assertThat(user.get(b, "/show")).isEqualTo("10 2B");
  }

  @ParameterizedTest
  @CsvSource({"future, nothing", "future, step", "queue, nothing", "queue, step"})
  void aBlockSavesItsCopyThoughTheRequestWaitsForIt(String on, String first) {
    var request = paused("/takeAndWait?on=" + on + "&first=" + first);
    String saved = a.get("/saved?id=" + id);
    assertThat(resume(request).body()).isEqualTo("1A2B");
    assertThat(saved).isEqualTo("9 1A");
    assertThat(user.get(b, "/show")).isEqualTo("9 1A2B");
  }

  @Test
  void aBlockIsRefusedIfItsCopyAlsoBelongsWithTheWaitingRequestsWrites() {
    var request = paused("/takeAndWait?on=future&first=seat");
    assertThat(resume(request).statusCode()).isEqualTo(500);
    assertThat(user.get(b, "/show")).isEqualTo("10 ");
  }

  /** Lets the worker go on. */
  private String outcome() {
    a.get("/release?gate=" + gate);
    await(() -> a.events("saved " + gate) + a.events("refused " + gate) == 1);
    return a.events("saved " + gate) == 1 ? "saved" : "refused";
  }
}
