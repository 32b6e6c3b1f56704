package io.oneheap.stripe.core;

import static io.oneheap.protocol.Part.ABORTED;
import static io.oneheap.stripe.core.Edits.edits;
import static io.oneheap.stripe.core.Edits.id;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.net.Connection;
import io.oneheap.replication.base.ReplicaSettings;
import io.oneheap.stripe.settings.GarbageSettings;
import io.oneheap.stripe.settings.ServerSettings;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A server with the smallest Java heap has 2 MB for undecided parts, and 1 MB for what is unsaved.
 */
class LargePartsTest {
  private static final String LARGE = "x".repeat(1_200_000);

  private final TestHeap heap =
      new TestHeap(2, 1, 100_000_000, ReplicaSettings.DEFAULTS, GarbageSettings.DEFAULTS);
  private final TestStripe stripe = heap.stripe(0);

  @BeforeEach
  void shrinkAndCutApart() {
    stripe.failOver(100, ServerSettings.LEASE_NANOS);
    heap.await(() -> stripe.status().isInStep());
    stripe.pass(100);
    heap.holdLinks(true);
  }

  @Test
  void aLargePartIsAbortedWhileOthersFillTheirShareOfTheJavaHeap() {
    TestAttempt first = attempt(stripe.node()).prepare(0, edits().create(1, LARGE));
    attempt(stripe.node()).prepare(0, edits().create(2, "x".repeat(500_000)));
    TestNode late = stripe.node();

    attempt(late).send(0, edits().create(3, LARGE));

    late.hears("refused 1 ABORTED");
    attempt(late).prepare(0, edits().create(4, "small"));
    first.decide(ABORTED);
    attempt(late).prepare(0, edits().create(3, LARGE));
  }

  @Test
  void aBatchThatIsHeldBackCountsAsUnsaved() {
    TestNode node = stripe.node();
    node.save(edits().create(1, "old"));
    attempt(stripe.node()).prepare(0, edits().set(id(1), "part"));
    ServerCore core = stripe.active().core;
    Connection other = JavaHeapTest.greeted(core);

    node.publish(edits().set(id(1), LARGE));

    assertThat(core.hasRoomForLargeFrame(other)).isFalse();
    stripe.pass(300);
    node.hears("invalidate #1", "refused 2 ABORTED");
    assertThat(core.hasRoomForLargeFrame(other)).isTrue();
  }

  private TestAttempt attempt(TestNode node) {
    return new TestAttempt(node, new TestNode(heap.stripe(1), 99));
  }
}
