package io.oneheap.stripe.core;

import static io.oneheap.protocol.Mode.WRITE;
import static io.oneheap.protocol.Want.NO_COPY;
import static io.oneheap.stripe.core.Edits.edits;
import static io.oneheap.stripe.core.Edits.id;
import static io.oneheap.stripe.core.TestStripe.LEASE_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Premises;
import io.oneheap.protocol.message.CheckIn;
import io.oneheap.protocol.message.Greeting;
import io.oneheap.protocol.message.ToStripe;
import io.oneheap.protocol.message.ToStripeCodec;
import io.oneheap.protocol.operator.Vitals;
import io.oneheap.replication.base.ReplicaSettings;
import io.oneheap.stripe.memory.MemoryServer;
import io.oneheap.stripe.memory.Pipe;
import io.oneheap.stripe.settings.GarbageSettings;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How three stripes decide a batch whose writer does not tell them its outcome. */
class ResolverTest {
  private final TestHeap heap =
      new TestHeap(3, 3, 1L << 30, ReplicaSettings.DEFAULTS, GarbageSettings.DEFAULTS);
  private final TestStripe first = heap.stripe(0);
  private final TestNode[] writer =
      heap.stripes.stream().map(TestStripe::node).toArray(TestNode[]::new);
  private final TestNode reader = first.node();

  @BeforeEach
  void createAnObject() {
    writer[0].save(edits().create(1, "old"));
    first.pass(1_000); // For the stripes to find one another.
  }

  @Test
  void allCommitAtTheHighestVote() {
    writer[1].say(s -> s.seen(500));
    TestAttempt attempt = prepareOn(0, 1, 2);
    assertThat(attempt.stamp).isEqualTo(513);
    assertThat(next(writer[0])).containsExactly("decided 2 at 513");
    assertThat(next(writer[1])).containsExactly("decided 1 at 513");
    assertThat(next(writer[2])).containsExactly("decided 1 at 513");
    assertThat(partsOnFirst()).isEqualTo(new Vitals.Parts(1, 0, 1, 0, 1));
  }

  @Test
  void aStripeThatLacksItsPartAbortsTheBatchAndRefusesThatPartForGood() {
    writer[2].lastBatch++;
    TestAttempt attempt = prepareOn(0, 1);
    assertThat(next(writer[0])).containsExactly("decided 2 at 0");
    assertThat(next(writer[1])).containsExactly("decided 1 at 0");
    assertThat(partsOnFirst()).isEqualTo(new Vitals.Parts(1, 1, 1, 0, 0));

    heap.stripe(2).failOver();
    writer[2].checkIn(s -> {});
    writer[2].say(s -> s.batch(1, 0, Premises.NONE, edits().build()));
    attempt.send(2, edits());
    writer[2].hears("welcome 0", "saved 1", "refused 2 ABORTED");
  }

  @Test
  void noStripeAnswersBeforeItHasSavedTheQuestion() {
    heap.stripe(2).holdDisks();
    prepareOn(0, 1);
    first.pass(200);
    writer[0].hearsNothing();

    heap.stripe(2).releaseDisks();
    writer[0].hears("decided 2 at 0");
  }

  @Test
  void oneStripesCommitDecidesTheOthersThoughAThirdDoesNotAnswer() {
    TestAttempt attempt = prepareOn(0, 1, 2);
    heap.stripe(2).holdDisks();
    attempt.tell(1, attempt.stamp);
    assertThat(next(writer[0])).containsExactly("decided 2 at " + attempt.stamp);
  }

  @Test
  void anExpiryIsToldAtOnceButALockPassesOnOnlyOnceThePartIsDecided() {
    writer[0].take(7, WRITE);
    heap.holdLinks(true);
    TestAttempt attempt = prepareOn(0, 1, 2);
    reader.acquire(7, WRITE);
    writer[0].hears("recall #7 NONE");
    writer[0].say(ToStripe::leave);
    writer[0].checkIn(s -> {});
    assertThat(writer[0].heard())
        .satisfiesExactly(
            part -> assertThat(part).startsWith("prepared 2 "),
            last -> assertThat(last).isEqualTo("expired 2"));
    TestNode successor = first.node();
    successor.checkIn(s -> s.askOutcome(writer[0].incarnation, 2));
    successor.hears("welcome 0");
    reader.hearsNothing();

    heap.holdLinks(false); // No time has passed, so it was the expiry that made the stripe ask.
    successor.hears("decided late 2 at " + attempt.stamp);
    writer[0].checkIn(s -> {});
    writer[0].hears("decided 2 at " + attempt.stamp, "expired 2");
    reader.hears("grant #7 WRITE");
  }

  @Test
  void aWriterWithOneSlowLinkGetsItsBatchSavedInTheEnd() {
    List<String> results = new ArrayList<>();
    for (int tries = 0; tries < 4; tries++) {
      TestAttempt attempt = prepareOn(0, 1);
      first.pass(500);
      attempt.send(2, edits());
      results.add(writer[2].heard().get(0).split(" ")[0]);
      writer[0].heard();
      writer[1].heard();
    }
    assertThat(results).containsExactly("refused", "refused", "refused", "prepared");
  }

  /** The writer dies after so many of its three parts and three outcomes, and then an active. */
  @ParameterizedTest
  @CsvSource({"1,0", "1,2", "2,0", "2,2", "3,0", "3,1", "4,0", "4,2", "5,0", "5,2"})
  void everyStripeEndsAlikeWhereverTheWriterAndAnActiveDie(int steps, int failing) {
    heap.holdLinks(true);
    TestAttempt attempt = attempt();
    for (int step = 0; step < steps; step++) {
      if (step < writer.length) {
        attempt.prepare(step, changes(step));
      } else {
        attempt.tell(step - writer.length, attempt.stamp);
      }
    }
    List.of(writer).forEach(TestNode::hangUp);
    heap.stripe(failing).failOver();
    heap.holdLinks(false);
    first.pass(2 * LEASE_MILLIS);

    boolean saved = steps >= writer.length;
    for (TestNode node : writer) {
      node.heard();
      node.checkIn(s -> {});
      List<String> heard = node.heard();
      assertThat(heard).hasSize(saved ? 2 : 1).last().asString().startsWith("expired");
      assertThat(heard.contains("decided " + node.lastBatch + " at " + attempt.stamp))
          .isEqualTo(saved);
    }
    TestNode late = first.node();
    late.fetch(id(1), NO_COPY);
    late.hears(saved ? "copy #1 [new]" : "copy #1 [old]");
  }

  @Test
  void aForgottenWritersCommitIsKeptUntilNoOtherStripeIsUndecided() {
    heap.holdLinks(true);
    TestAttempt attempt = prepareOn(0, 1, 2);
    attempt.decide(attempt.stamp);
    writer[0].say(ToStripe::leave);
    expireManyOthers();
    writer[0].heard();
    writer[0].checkIn(s -> {});
    writer[0].hears("expired and forgotten");
    first.pass(11_000);
    assertThat(partsOnFirst().commitsKept()).isEqualTo(1);

    heap.holdLinks(false);
    assertThat(next(writer[1])).containsExactly("decided 1 at " + attempt.stamp);
    heap.await(() -> partsOnFirst().commitsKept() == 0);
    writer[2].hears("decided 1 at " + attempt.stamp);
  }

  /** As many as the first stripe keeps results for. */
  private void expireManyOthers() {
    MemoryServer active = first.active();
    long view = active.core.status().view();
    for (int incarnation = 1; incarnation <= 100_000; incarnation++) {
      TestNode node = new TestNode(first, -incarnation);
      Pipe pipe = first.dial(active, node);
      pipe.send(Greeting.NODE.frame());
      ToStripeCodec codec = new ToStripeCodec(pipe);
      codec.checkIn(new CheckIn(view, node.incarnation, true, 1, 0, 0, 0, "n"));
      codec.checkedIn();
      codec.leave();
      codec.flush();
      if (incarnation % 100 == 0) {
        first.settle();
      }
    }
  }

  private Vitals.Parts partsOnFirst() {
    return first.active().core.vitals().parts();
  }

  private TestAttempt attempt() {
    TestAttempt attempt = new TestAttempt(writer);
    attempt.locks = List.of(id(7));
    return attempt;
  }

  private TestAttempt prepareOn(int... stripes) {
    TestAttempt attempt = attempt();
    for (int stripe : stripes) {
      attempt.prepare(stripe, changes(stripe));
    }
    return attempt;
  }

  private static Edits changes(int stripe) {
    return stripe == 0 ? edits().set(id(1), "new") : edits();
  }

  /** Lets time pass until a node has heard something. */
  private List<String> next(TestNode node) {
    List<String> heard = new ArrayList<>();
    heap.await(() -> heard.addAll(node.heard()));
    return heard;
  }
}
