package io.oneheap.stripe.core;

import static io.oneheap.stripe.core.Edits.edits;
import static io.oneheap.stripe.core.Edits.id;

import io.oneheap.protocol.KeptRuns;
import io.oneheap.protocol.message.ToStripe;
import io.oneheap.replication.base.ReplicaSettings;
import io.oneheap.stripe.copies.CalmObjects;
import io.oneheap.stripe.settings.GarbageSettings;
import org.junit.jupiter.api.Test;

class KeptCopiesTest {
  private final TestStripe stripe =
      new TestHeap(2, 1, 1L << 30, ReplicaSettings.DEFAULTS, GarbageSettings.DEFAULTS).stripe(0);
  private final TestNode writer = stripe.node();
  private final TestNode keeper = stripe.node();

  /** The node would know of a change but not of its era, and its next check-in be rejected. */
  @Test
  void aCalmObjectsNewVersionIsNotPushedAheadOfTheWelcome() {
    writer.save(edits().create(1, "old"));
    for (int wait = 0; wait < CalmObjects.WAITS; wait++) {
      writer.say(s -> s.waitedFor(id(1)));
    }
    keeper.beginCheckIn();
    keeper.say(s -> keep(s, id(1)));

    writer.publish(edits().set(id(1), "new"));
    writer.hearsNothing();
    stripe.pass(100);

    writer.hears("saved 2");
    keeper.hears("invalidate #1");
  }

  private static void keep(ToStripe to, long id) {
    KeptRuns runs = new KeptRuns(to::keep);
    runs.add(id, KeptRuns.NO_LOCK);
    runs.flush();
  }
}
