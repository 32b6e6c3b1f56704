package io.oneheap.stripe.core;

import static io.oneheap.stripe.core.Edits.edits;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.oneheap.protocol.Body;
import io.oneheap.protocol.BucketLayout;
import io.oneheap.protocol.Changes;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Part;
import io.oneheap.protocol.Participant;
import io.oneheap.protocol.Premises;
import io.oneheap.protocol.Ref;
import io.oneheap.protocol.Values;
import io.oneheap.replication.base.ReplicaSettings;
import io.oneheap.stripe.settings.GarbageSettings;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A node died while it waited on a lock of stripe 1, so its generation and the lock's bucket of
 * waiters are garbage. Any node can name that bucket at any time, by waiting or signalling.
 */
class DeadWaitersTest {
  private static final long WAITERS = Ids.waits(Ids.of(7, 1));
  private static final long GENERATION = mortal(0);

  /** The walk that frees takes a few ticks to pass these. */
  private static final int LIVE_OBJECTS = 8_000;

  private final TestHeap heap =
      new TestHeap(2, 3, 1L << 30, ReplicaSettings.DEFAULTS, new GarbageSettings(512, 0, 0, 0, 0));
  private final TestStripe leader = heap.stripe(0);
  private final TestStripe stripe = heap.stripe(1);
  private final TestNode onLeader = leader.node();
  private final TestNode node = stripe.node();

  @Test
  void aSignalOverTwoStripesDuringAVerdictStopsNoServer() {
    leader.holdDisks(); // Stripe 1 promises, and stripe 0 is slow to do so.
    leaveGarbage();
    stripe.pass(1_000);
    List<Participant> both =
        List.of(
            new Participant(0, onLeader.incarnation, 1), new Participant(1, node.incarnation, 2));
    Part part = new Part(both, List.of(), List.of(), 0);
    onLeader.say(s -> s.part(1, 0, part, Premises.NONE, edits().create(1, "item").build()));
    node.say(s -> s.part(2, 0, part, Premises.NONE, edits().empty(WAITERS).build()));
    leader.releaseDisks();
    heap.await(() -> stripe.status().counters().freedObjects() > 0);
    node.say(s -> s.outcome(2, 1_000));
    onLeader.say(s -> s.outcome(1, 1_000));
    stripe.pass(200);

    Output more = new Output();
    create(more, mortal(1));
    node.say(s -> s.batch(3, 0, Premises.NONE, more.toInput()));

    assertThatCode(() -> stripe.pass(2_000)).doesNotThrowAnyException();
    assertThat(stripe.status().contents().objects()).isEqualTo(LIVE_OBJECTS);
  }

  @Test
  void aNodeMayWaitWhileTheBucketIsCondemnedAndNotYetFreed() {
    leaveGarbage();
    heap.await(() -> stripe.status().counters().freedObjects() > 0);
    assertThat(stripe.status().counters().freedObjects()).isOne();

    Output joining = new Output();
    create(joining, mortal(1));
    Changes.begin(joining, WAITERS);
    Changes.splice(joining, 0, 0, BucketLayout.ENTRY_SLOTS);
    set(joining, BucketLayout.OWNER, new Ref(mortal(1)));
    set(joining, BucketLayout.KEY, 0L);
    set(joining, BucketLayout.VALUE, 7L);
    Changes.end(joining);
    node.held.add(mortal(1));
    node.say(s -> s.batch(2, 1, Premises.NONE, joining.toInput()));
    assertThat(node.heard()).endsWith("saved 2");
    stripe.pass(2_000);
    stripe.failOver();

    TestNode signaller = stripe.node();
    signaller.fetch(WAITERS, 0);
    assertThat(signaller.heard())
        .singleElement()
        .asString()
        .endsWith(List.of(new Ref(mortal(1)), 0L, 7L).toString());
  }

  /** The bucket lies first in the store, so it is freed last. */
  private void leaveGarbage() {
    Output changes = new Output();
    Changes.begin(changes, WAITERS);
    set(changes, BucketLayout.OWNER, new Ref(GENERATION));
    set(changes, BucketLayout.KEY, 0L);
    set(changes, BucketLayout.VALUE, 1L);
    Changes.end(changes);
    for (int serial = 10; serial < 10 + LIVE_OBJECTS; serial++) {
      create(changes, Ids.of(serial, 1));
    }
    create(changes, GENERATION);
    node.say(s -> s.batch(1, 0, Premises.NONE, changes.toInput()));
    node.hears("saved 1");
  }

  private static void set(Output changes, int slot, Object value) {
    Changes.set(changes, slot);
    Values.write(changes, value);
  }

  private static void create(Output changes, long id) {
    Output body = new Output();
    Body.writeHeader(body, Body.VALUES, 0);
    Changes.begin(changes, id);
    Changes.create(changes, 0, 0, body.toInput());
    Changes.end(changes);
  }

  private static long mortal(int serial) {
    return Ids.of(Ids.WELL_KNOWN_SERIALS + serial, 1);
  }
}
