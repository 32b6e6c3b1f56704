package io.oneheap.stripe.core;

import static io.oneheap.protocol.Mode.WRITE;
import static io.oneheap.stripe.core.Edits.bucket;
import static io.oneheap.stripe.core.Edits.edits;
import static io.oneheap.stripe.core.Edits.id;
import static io.oneheap.stripe.core.Edits.ref;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Answers;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Origin;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Part;
import io.oneheap.protocol.Participant;
import io.oneheap.protocol.Premises;
import io.oneheap.protocol.Values;
import io.oneheap.replication.base.ReplicaSettings;
import io.oneheap.stripe.settings.GarbageSettings;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Whole cycles of garbage collection pass while a part is undecided. */
class PartsGarbageTest {
  private static final int ROOT = 1;
  private static final int OBJECT = (int) Ids.WELL_KNOWN_SERIALS;
  private static final long CALL = 1;

  private final TestHeap heap =
      new TestHeap(
          2, 1, 1_000_000, ReplicaSettings.DEFAULTS, new GarbageSettings(4096, 0, 0, 0, 0));
  private final TestStripe stripe = heap.stripe(0);
  private final TestNode writer = stripe.node();
  private final TestNode other = stripe.node();

  @Test
  void whatOnlyAnUndecidedRunsAnswerRefersToStays() {
    writer.held.add(id(OBJECT));
    writer.save(edits().create(ROOT, 0).create(OBJECT, "result"));
    writer.take(ROOT, WRITE);
    other.say(s -> s.call(id(ROOT), CALL, Origin.NONE, parcel("argument")));
    Output answers = new Output();
    Answers.add(answers, other.incarnation, CALL, parcel(ref(OBJECT)));
    Input changes = edits().set(id(ROOT), 1).build();
    long number = prepare(Answers.before(answers.toInput(), changes).toInput());
    writer.held.clear();

    commitAfterCycles(number);

    assertThat(stripe.status().contents().objects()).isEqualTo(2);
  }

  @Test
  void theEntriesOfAMapThatAnUndecidedPartCreatesStay() {
    long number = prepare(edits().create(ROOT, ref(OBJECT)).create(OBJECT).build());
    other.save(edits().set(bucket(2), ref(OBJECT), "key", "value"));

    commitAfterCycles(number);

    assertThat(stripe.status().contents().objects()).isEqualTo(3);
  }

  /** Returns the part's number. */
  private long prepare(Input changes) {
    long number = ++writer.lastBatch;
    List<Participant> participants =
        List.of(new Participant(0, writer.incarnation, number), new Participant(1, 99, 1));
    Part part = new Part(participants, List.of(), List.of(), 0);
    writer.heard();
    writer.say(s -> s.part(number, 0, part, Premises.NONE, changes));
    assertThat(writer.heard()).singleElement().asString().startsWith("prepared");
    return number;
  }

  private void commitAfterCycles(long number) {
    long before = stripe.status().counters().garbageCycles();
    heap.await(() -> stripe.status().counters().garbageCycles() >= before + 2);
    writer.hearsNothing();
    writer.say(s -> s.outcome(number, 1_001));
    writer.hears("decided " + number + " at 1001");
  }

  private static Input parcel(Object value) {
    Output out = new Output();
    Values.write(out, value);
    return out.toInput();
  }
}
