package io.oneheap.stripe.core;

import static io.oneheap.protocol.Mode.WRITE;
import static io.oneheap.protocol.Want.NO_COPY;
import static io.oneheap.stripe.core.Edits.edits;
import static io.oneheap.stripe.core.Edits.id;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Body;
import io.oneheap.protocol.Changes;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Origin;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Premises;
import io.oneheap.protocol.Ref;
import io.oneheap.protocol.Shipment;
import io.oneheap.protocol.Values;
import io.oneheap.protocol.Want;
import io.oneheap.replication.base.ReplicaSettings;
import io.oneheap.stripe.settings.GarbageSettings;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node takes a copy with no slots and no stamp to mean that the object was collected. */
class WrongDenialsTest {
  private static final int OBJECT = (int) Ids.WELL_KNOWN_SERIALS;
  private static final String DENIAL = "copy #" + OBJECT + " []";
  private static final int LOCK = 7;
  private static final Input NOTHING = new Input(new byte[0]);

  private final TestHeap heap =
      new TestHeap(
          2, 1, 1_000_000, ReplicaSettings.DEFAULTS, new GarbageSettings(4096, 0, 0, 0, 0));
  private final TestStripe first = heap.stripe(0);
  private final TestStripe second = heap.stripe(1);

  @Test
  void anActiveThatMayBeReplacedDeniesNothingWithAGrantThatTheNodeHasAlready() {
    TestNode node = first.node();
    node.take(LOCK, WRITE);
    showAStampThatASuccessorMayHaveGiven(node);

    node.acquire(LOCK, WRITE, new Want(id(OBJECT), NO_COPY));

    assertThat(node.heard()).doesNotContain(DENIAL);
  }

  @Test
  void anActiveThatMayBeReplacedDeniesNothingThatAShippedSectionNeeds() {
    TestNode holder = first.node();
    TestNode caller = first.node();
    holder.take(LOCK, WRITE);
    offer(caller, 1, List.of()); // The next offer finds the lock hot.
    caller.say(s -> s.withdraw(id(LOCK)));
    showAStampThatASuccessorMayHaveGiven(caller);

    offer(caller, 2, List.of(new Want(id(OBJECT), NO_COPY)));

    assertThat(holder.heard()).doesNotContain(DENIAL);
  }

  /** The cycle is given up, since stripe 1 has marked more than it last said. */
  @Test
  void aStripeThatPromisesHidesNoObjectThatWasLinkedAgainBeforeThat() {
    long root = Ids.of(1, 1);
    long object = Ids.of(OBJECT, 1);
    TestNode maker = second.node();
    TestNode reader = second.node();
    maker.say(s -> s.batch(1, 0, Premises.NONE, creating(root, 0)));
    maker.say(s -> s.batch(2, 0, Premises.NONE, creating(object, "kept")));
    first.node().save(edits().create(1, 0));
    first.holdDisks(); // Stripe 0 is slow to answer the last poll before the promises.
    first.pass(200);

    TestNode rejoined = second.node();
    rejoined.held.add(object);
    first.pass(20);
    rejoined.save(edits().set(root, new Ref(object)));
    first.releaseDisks();
    heap.tick(1);
    reader.fetch(object, NO_COPY);
    first.pass(2_000);

    assertThat(second.status().contents().objects()).isEqualTo(2);
    assertThat(reader.heard()).containsExactly("copy #" + OBJECT + " [kept]");
  }

  /** Until a record is saved after this, the active cannot know that it still is one. */
  private void showAStampThatASuccessorMayHaveGiven(TestNode node) {
    first.holdDisks();
    node.say(s -> s.seen(1_000_000));
  }

  private static void offer(TestNode caller, long number, List<Want> needs) {
    Shipment shipment = new Shipment(Origin.NONE, 0, List.of(), needs, List.of(), NOTHING);
    caller.say(s -> s.offer(id(LOCK), number, List.of(), shipment, NOTHING));
  }

  private static Input creating(long id, Object value) {
    Output body = new Output();
    Body.writeHeader(body, Body.VALUES, 1);
    Values.write(body, value);
    Output changes = new Output();
    Changes.begin(changes, id);
    Changes.create(changes, 1, 0, body.toInput());
    Changes.end(changes);
    return changes.toInput();
  }
}
