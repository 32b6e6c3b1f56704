package io.oneheap.stripe.core;

import static io.oneheap.protocol.Want.NO_COPY;
import static io.oneheap.stripe.core.Edits.edits;
import static io.oneheap.stripe.core.Edits.id;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Output;
import io.oneheap.protocol.Premises;
import io.oneheap.protocol.Premises.Base;
import io.oneheap.protocol.Premises.Scope;
import io.oneheap.protocol.Values;
import io.oneheap.replication.base.ReplicaSettings;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConflictsTest {
  private final TestStripe stripe =
      new TestStripe(1, 1_000_000, ReplicaSettings.DEFAULTS.withSnapshotAfterBytes(10_000));
  private final TestNode a = stripe.node();
  private final TestNode b = stripe.node();

  @Test
  void aWriteIsRefusedOnlyIfAnotherNodeChangedItsSlot() {
    a.save(edits().create(1, "seen"));
    b.save(edits().set(id(1), "seen"));
    publish(a, 1, Scope.FIELDS, edits().set(id(1), "first"));
    a.hears("invalidate #1", "saved 2");

    publish(b, 1, Scope.FIELDS, edits().set(id(1), "second"));
    b.fetch(id(1), NO_COPY);
    b.hears("refused 2 CONFLICT", "copy #1 [first]");
  }

  @Test
  void aSnapshotKeepsWhoseChangesLieBeneathUnconfirmedBatches() {
    a.save(edits().create(1, "seen").create(2, "seen"));
    b.save(edits().set(id(2), "seen"));
    publish(a, 2, Scope.FIELDS, edits().set(id(2), "over the other node's"));
    b.save(edits().create(3));
    for (int i = 0; i < 20; i++) {
      b.save(edits().set(id(3), Integer.toString(i).repeat(5_000)));
      stripe.pass(100);
    }
    assertThat(stripe.active().directory.list().keySet()).anyMatch(f -> f.contains("snapshot"));
    stripe.failOver();
    a.checkIn(s -> {});
    a.heard();

    publish(a, 1, Scope.WHOLE, edits().prepend(1, 1));
    publish(a, 2, Scope.WHOLE, edits().prepend(2, 1));
    a.hears("saved 3", "refused 4 CONFLICT");
  }

  /** Publishes as a node that has heard of no stamp, and whose thread read "seen" in slot 0. */
  private static void publish(TestNode node, int serial, Scope scope, Edits edits) {
    Output seen = new Output();
    Values.write(seen, "seen");
    Base base = new Base(id(serial), 0, scope, Premises.digest(seen));
    Premises premises = new Premises(List.of(), List.of(base));
    node.say(s -> s.batch(++node.lastBatch, 0, premises, edits.build()));
  }
}
