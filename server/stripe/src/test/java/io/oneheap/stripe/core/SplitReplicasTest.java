package io.oneheap.stripe.core;

import static io.oneheap.stripe.core.Edits.edits;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.oneheap.protocol.Body;
import io.oneheap.protocol.Changes;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Premises;
import io.oneheap.protocol.Want;
import io.oneheap.replication.base.ReplicaSettings;
import io.oneheap.stripe.settings.GarbageSettings;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A node that was away for longer than its grace still has an old copy of an unlinked object on
 * stripe 1. It returns after that stripe's promise, and writes to the object and to a live one.
 * Whatever the batch's result is, it must be the same on every server.
 */
class SplitReplicasTest {
  private static final long UNLINKED = mortal(0);
  private static final long LIVE = Ids.of(10, 1);

  private final TestHeap heap =
      new TestHeap(2, 3, 1L << 30, ReplicaSettings.DEFAULTS, new GarbageSettings(512, 0, 0, 0, 0));
  private final TestStripe leader = heap.stripe(0);
  private final TestStripe stripe = heap.stripe(1);
  private final TestNode other = stripe.node();

  @Test
  void aBatchThatWasSavedSurvivesAFailover() {
    boolean saved = writeAfterThePromise();

    stripe.failOver();

    TestNode reader = stripe.node();
    reader.fetch(LIVE, Want.NO_COPY);
    assertThat(reader.heard()).singleElement().asString().endsWith(saved ? "[new]" : "[old]");
  }

  @Test
  void theMirrorsLiveThroughTheNextCycle() {
    writeAfterThePromise();
    leader.releaseDisks();
    stripe.pass(1_000);

    other.say(s -> s.batch(3, 2, Premises.NONE, create(mortal(1))));

    assertThatCode(() -> stripe.pass(2_000)).doesNotThrowAnyException();
  }

  /** Returns whether the node was told that its batch is saved. */
  private boolean writeAfterThePromise() {
    leader.holdDisks(); // Stripe 1 promises, and stripe 0 is slow to do so.
    Output both = new Output().writeBytes(create(UNLINKED)).writeBytes(create(LIVE));
    other.say(s -> s.batch(1, 0, Premises.NONE, both.toInput()));
    long oldCopy = other.highestStamp;
    Input change = edits().set(UNLINKED, "changed").set(LIVE, "old").build();
    other.say(s -> s.batch(2, 1, Premises.NONE, change));
    other.hears("saved 1", "saved 2");
    stripe.pass(1_000);

    TestNode returned = stripe.node();
    var base = new Premises.Base(UNLINKED, oldCopy, Premises.Scope.WHOLE, 0);
    Input late = edits().empty(UNLINKED).set(LIVE, "new").build();
    returned.say(s -> s.batch(1, 0, new Premises(List.of(), List.of(base)), late));
    return returned.heard().contains("saved 1");
  }

  private static Input create(long id) {
    Output body = new Output();
    Body.writeHeader(body, Body.VALUES, 0);
    Output changes = new Output();
    Changes.begin(changes, id);
    Changes.create(changes, 0, 0, body.toInput());
    Changes.end(changes);
    return changes.toInput();
  }

  private static long mortal(int serial) {
    return Ids.of(Ids.WELL_KNOWN_SERIALS + serial, 1);
  }
}
