package io.oneheap.stripe.core;

import static io.oneheap.protocol.Mode.WRITE;
import static io.oneheap.protocol.Part.ABORTED;
import static io.oneheap.stripe.core.Edits.edits;
import static io.oneheap.stripe.core.Edits.id;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Answers;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Origin;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Part;
import io.oneheap.protocol.Participant;
import io.oneheap.protocol.Premises;
import io.oneheap.protocol.Values;
import io.oneheap.protocol.message.ToStripe;
import io.oneheap.replication.base.ReplicaSettings;
import io.oneheap.stripe.settings.GarbageSettings;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the stripe of a hot lock does with its part of a run over several stripes. */
class RunPartsTest {
  private static final int LOCK = 1;
  private static final long CALL = 1;
  private static final long RUN = 2;
  private static final long STAMP = 1_001;

  private final TestHeap heap =
      new TestHeap(
          2,
          3,
          1_000_000,
          ReplicaSettings.DEFAULTS.withSnapshotAfterBytes(10_000),
          GarbageSettings.DEFAULTS);
  private final TestStripe stripe = heap.stripe(0);
  private final TestNode holder = stripe.node();
  private final TestNode caller = stripe.node();

  @BeforeEach
  void call() {
    heap.holdLinks(true);
    holder.save(edits().create(LOCK, 0));
    holder.take(LOCK, WRITE);
    caller.say(s -> s.call(id(LOCK), CALL, Origin.NONE, parcel("argument")));
    holder.heard();
  }

  @Test
  void theAnswerLeavesOnceAndBeforeTheOutcomeIsSaved() {
    prepareRun();
    caller.hearsNothing();

    stripe.holdDisks();
    holder.say(s -> s.outcome(RUN, STAMP));
    caller.hears("answered 1 sold");
    stripe.releaseDisks();
    caller.hearsNothing();
  }

  @Test
  void aCallThatWasDeclinedRefusesThePart() {
    decline();
    caller.hears("declined 1");
    sendRun();
    holder.hears("refused 2 DEPENDS_ON_REFUSED");
  }

  @Test
  void anAbortDeclinesTheCall() {
    prepareRun();
    holder.say(s -> s.outcome(RUN, ABORTED));
    caller.hears("declined 1");
  }

  @Test
  void aClaimedCallCannotBeDeclinedEvenOnAnActiveThatStartedFromASnapshot() {
    prepareRun();
    TestNode writer = stripe.node();
    writer.save(edits().create(3));
    for (int i = 0; i < 20; i++) {
      writer.save(edits().set(id(3), Integer.toString(i).repeat(5_000)));
      stripe.pass(100);
    }
    assertThat(stripe.active().directory.list().keySet()).anyMatch(f -> f.contains("snapshot"));
    var original = List.copyOf(stripe.servers);
    while (original.contains(stripe.active())) {
      stripe.failOver();
    }

    caller.checkIn(s -> {});
    decline();
    caller.hears("welcome 0");
    holder.checkIn(s -> s.outcome(RUN, STAMP));
    caller.hears("answered 1 sold");
  }

  @Test
  void aCallerThatExpiresMeanwhileIsToldThatItsAnswerIsYetToCome() {
    prepareRun();
    caller.say(ToStripe::leave);
    caller.checkIn(s -> {});
    caller.hears("claimed 1", "expired 0");
    TestNode successor = stripe.node();
    successor.say(s -> s.askAnswer(caller.incarnation, CALL));
    successor.hearsNothing();

    holder.say(s -> s.outcome(RUN, STAMP));
    successor.hears("answered 1 sold");
    caller.checkIn(s -> {});
    caller.hears("answered 1 sold", "expired 0");
  }

  private void decline() {
    caller.say(s -> s.decline(caller.incarnation, CALL));
  }

  private void prepareRun() {
    sendRun();
    assertThat(holder.heard()).singleElement().asString().startsWith("prepared 2 ");
  }

  private void sendRun() {
    Output answers = new Output();
    Answers.add(answers, caller.incarnation, CALL, parcel("sold"));
    Input changes = Answers.before(answers.toInput(), edits().set(id(LOCK), 1).build()).toInput();
    List<Participant> participants =
        List.of(new Participant(0, holder.incarnation, RUN), new Participant(1, 99, 1));
    Part part = new Part(participants, List.of(id(LOCK)), List.of(caller.incarnation), 0);
    holder.lastBatch = RUN;
    holder.say(s -> s.part(RUN, 0, part, Premises.NONE, changes));
  }

  private static Input parcel(Object value) {
    Output out = new Output();
    Values.write(out, value);
    return out.toInput();
  }
}
