package io.oneheap.stripe.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Part;
import io.oneheap.protocol.Participant;
import io.oneheap.protocol.Premises;
import io.oneheap.protocol.message.ToStripe;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** One try at a batch over several stripes. Its locks and callers are on the first. */
final class TestAttempt {
  List<Long> locks = List.of();
  List<Long> callers = List.of();
  Premises premises = Premises.NONE;
  long done;

  /** The highest vote so far. */
  long stamp;

  private final List<TestNode> writer;
  private final List<Participant> participants = new ArrayList<>();

  /** Takes the next number of the writer's membership of each stripe. */
  TestAttempt(TestNode... writer) {
    this.writer = List.of(writer);
    for (TestNode node : writer) {
      participants.add(new Participant(participants.size(), node.incarnation, ++node.lastBatch));
    }
  }

  Consumer<ToStripe> part(int stripe, Edits edits) {
    Part part =
        stripe == 0
            ? new Part(participants, locks, callers, done)
            : new Part(participants, List.of(), List.of(), done);
    return to -> to.part(participants.get(stripe).number(), 0, part, premises, edits.build());
  }

  void send(int stripe, Edits edits) {
    writer.get(stripe).say(part(stripe, edits));
  }

  /** Sends a part, and hears that it is prepared. */
  TestAttempt prepare(int stripe, Edits edits) {
    send(stripe, edits);
    List<String> heard = writer.get(stripe).heard();
    String start = "prepared " + participants.get(stripe).number() + " vote ";
    assertThat(heard).singleElement().asString().startsWith(start);
    stamp = Math.max(stamp, Long.parseLong(heard.get(0).substring(start.length())));
    return this;
  }

  void tell(int stripe, long outcome) {
    writer.get(stripe).say(to -> to.outcome(participants.get(stripe).number(), outcome));
  }

  /** Tells the first stripe of an outcome, and hears that it is saved. */
  void decide(long outcome) {
    tell(0, outcome);
    writer.get(0).hears("decided " + participants.get(0).number() + " at " + outcome);
  }
}
