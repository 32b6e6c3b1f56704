package io.oneheap.stripe.core;

import static io.oneheap.protocol.Mode.NONE;
import static io.oneheap.protocol.Mode.READ;
import static io.oneheap.protocol.Mode.WRITE;
import static io.oneheap.stripe.core.Edits.id;

import org.junit.jupiter.api.Test;

class ProbesTest {
  private final TestStripe stripe = new TestStripe(1);
  private final TestNode holder = stripe.node();
  private final TestNode asker = stripe.node();

  @Test
  void aBusyHolderTurnsTheAskerAwayButLeavesItQueued() {
    holder.take(1, WRITE);
    asker.acquire(1, WRITE);
    asker.say(s -> s.probe(id(1), 7));
    holder.hears("recall #1 NONE", "probe #1");

    holder.say(s -> s.busy(id(1), holder.lastTicket));
    asker.hears("busy #1");
    holder.giveBack(1, NONE);
    asker.hears("grant #1 WRITE");
  }

  @Test
  void aWithdrawnWriterNoLongerHoldsUpReaders() {
    TestNode reader = stripe.node();
    holder.take(1, READ);
    asker.acquire(1, WRITE);
    reader.acquire(1, READ);
    reader.hearsNothing();

    asker.say(s -> s.withdraw(id(1)));
    holder.hears("recall #1 NONE", "recall #1 WRITE");
    reader.hears("grant #1 READ");
    asker.hearsNothing();
  }

  @Test
  void aRequestAheadInTheQueueIsNoProofOfUse() {
    TestNode ahead = stripe.node();
    holder.take(1, WRITE);
    ahead.acquire(1, WRITE);
    asker.acquire(1, WRITE);
    asker.say(s -> s.probe(id(1), 7));

    holder.giveBack(1, NONE);
    ahead.hears("grant #1 WRITE", "recall #1 NONE", "probe #1");
    ahead.giveBack(1, NONE);
    asker.hears("grant #1 WRITE");
  }
}
