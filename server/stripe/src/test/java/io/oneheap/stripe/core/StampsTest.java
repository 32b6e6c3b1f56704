package io.oneheap.stripe.core;

import static io.oneheap.protocol.Mode.NONE;
import static io.oneheap.protocol.Mode.WRITE;
import static io.oneheap.stripe.core.Edits.edits;
import static io.oneheap.stripe.core.Edits.id;
import static io.oneheap.stripe.core.TestStripe.LEASE_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Exposures;
import io.oneheap.protocol.Premises;
import org.junit.jupiter.api.Test;

/** How a stripe treats the stamps of other stripes, which nodes show it. */
class StampsTest {
  private static final long FAR = 1_000_000;

  private final TestStripe stripe = new TestStripe(3);
  private final TestNode a = stripe.node();
  private final TestNode b = stripe.node();

  @Test
  void aBatchIsStampedAboveWhatAnyNodeHasShown() {
    b.say(s -> s.seen(FAR));
    a.save(edits().create(1));
    assertThat(a.highestStamp).isEqualTo(FAR + 1);
  }

  @Test
  void anIdleStripeReachesAStampWhenAsked() {
    a.say(s -> s.reach(FAR));
    assertThat(a.through).isEqualTo(FAR);
  }

  @Test
  void aStampIsNotReachedBeforeTheBatchesBelowItAreSaved() {
    a.save(edits().create(1, "old"));
    a.say(s -> s.reach(100));
    stripe.holdDisks();
    a.publish(edits().set(id(1), "new"));
    b.say(s -> s.reach(200));
    b.say(s -> s.fetchAt(7, 200, new long[] {id(1)}));
    a.publish(edits().set(id(1), "later"));
    assertThat(b.through).as("an advance that falls short gets no frame").isZero();
    b.say(s -> s.reach(1));
    assertThat(b.through).isEqualTo(100);
    b.hearsNothing();

    stripe.releaseDisks();
    assertThat(b.through).isGreaterThanOrEqualTo(200);
    b.hears("at 7:", "copy #1 [new]");
  }

  @Test
  void aStampIsNotReachedBeforeACeilingAboveItIsSaved() {
    stripe.holdDisks();
    a.say(s -> s.reach(FAR));
    assertThat(a.through).isZero();

    stripe.releaseDisks();
    assertThat(a.through).isEqualTo(FAR);
  }

  @Test
  void aNewActiveStampsAboveAllThatTheOldOneReached() {
    a.say(s -> s.reach(FAR));
    a.say(s -> s.reach(FAR + 10));
    stripe.failOver();
    b.checkIn(s -> s.batch(1, 0, Premises.NONE, edits().create(1).build()));
    b.hears("welcome 1");
    b.lastBatch = 1;
    b.save(edits().create(2));
    assertThat(b.highestStamp).isGreaterThan(FAR + 11);
  }

  @Test
  void aGrantBringsTheStampOfTheLastReturn() {
    a.take(1, WRITE);
    a.say(s -> s.giveBack(id(1), a.token(1), NONE, 0, FAR, Exposures.NONE));
    b.take(1, WRITE);
    assertThat(b.lockStamp).isEqualTo(FAR);
    b.take(2, WRITE);
    assertThat(b.lockStamp).isZero();
  }

  @Test
  void aReturnTakesTheStampOfTheBatchThatItRidesBehind() {
    a.take(1, WRITE);
    a.take(2, WRITE);
    a.say(s -> s.seen(FAR));
    stripe.holdDisks();
    a.publish(edits().create(1));
    a.giveBack(1, NONE);
    stripe.releaseDisks();
    a.giveBack(2, NONE); // The result crossed this one.

    for (int lock = 1; lock <= 2; lock++) {
      b.take(lock, WRITE);
      assertThat(b.lockStamp).isEqualTo(FAR + 1);
    }
  }

  @Test
  void aLockThatIsTakenBackHasTheHighestStampShown() {
    a.take(1, WRITE);
    a.checkIn(s -> s.seen(FAR));
    b.take(1, WRITE);
    assertThat(b.lockStamp).isEqualTo(FAR);

    b.say(s -> s.seen(2 * FAR));
    b.frozen = true;
    stripe.pass(LEASE_MILLIS + 1_000);
    a.hears("welcome 0");
    a.take(1, WRITE);
    assertThat(a.lockStamp).isEqualTo(2 * FAR);
  }

  @Test
  void aNewActiveGivesUnknownLocksTheHighestStampOfTheCheckIns() {
    stripe.failOver();
    a.checkIn(s -> {});
    a.acquire(1, WRITE);
    b.checkIn(s -> s.seen(FAR));
    a.hears("welcome 0", "grant #1 WRITE");
    assertThat(a.lockStamp).isEqualTo(FAR);
  }

  @Test
  void anImpossibleStampLeavesTheClockAlone() {
    b.say(s -> s.seen(Long.MAX_VALUE));
    a.save(edits().create(1));
    assertThat(a.highestStamp).isEqualTo(1);
  }
}
