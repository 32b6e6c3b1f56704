package io.oneheap.stripe.core;

import static io.oneheap.stripe.core.Edits.edits;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.Origin;
import io.oneheap.replication.base.ReplicaSettings;
import io.oneheap.stripe.settings.GarbageSettings;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A faulty node shows stamps that no stripe gave. That must cost only its own connection. */
class WildStampsTest {
  /** A jump that a clock takes from one message. */
  private static final long JUMP = 1L << 52;

  @Test
  void oneFrameOfJumpsStopsNoServer() {
    TestStripe stripe = new TestStripe(3);
    TestNode healthy = stripe.node();
    TestNode faulty = stripe.node();
    healthy.save(edits().create(1, "kept"));

    faulty.say(
        s -> {
          for (long stamp = JUMP; stamp > 0; stamp += JUMP) {
            s.seen(stamp);
          }
          s.seen(Long.MAX_VALUE - (1 << 16)); // The ceiling is logged this far ahead.
        });
    stripe.failOver();
    healthy.checkIn(s -> {});
    healthy.hears("welcome 1");

    assertThatCode(() -> healthy.save(edits().create(2))).doesNotThrowAnyException();
  }

  @Test
  void oneJumpShutsNoHealthyNodeOutOfAnotherStripe() {
    TestHeap heap =
        new TestHeap(2, 3, 1L << 30, ReplicaSettings.DEFAULTS, GarbageSettings.DEFAULTS);
    TestNode onFirst = heap.stripe(0).node();
    TestNode onSecond = heap.stripe(1).node();

    heap.stripe(0).node().say(s -> s.seen(JUMP));
    onFirst.save(edits().create(1));
    // A node shows each stripe its highest stamp before any other message.
    onSecond.say(s -> s.seen(onFirst.highestStamp));

    assertThat(onSecond.pipe.isClosed()).as("the healthy node is disconnected").isFalse();
  }

  @Test
  void aWildFloorIsNotPassedOnToTheHolder() {
    TestStripe stripe = new TestStripe(1);
    TestNode holder = stripe.node();
    TestNode faulty = stripe.node();
    holder.take(1, Mode.WRITE);

    faulty.say(
        s -> s.call(Edits.id(1), 1, new Origin(Long.MAX_VALUE, List.of()), new Input(new byte[0])));

    holder.hearsNothing();
    assertThat(faulty.pipe.isClosed()).isTrue();
  }
}
