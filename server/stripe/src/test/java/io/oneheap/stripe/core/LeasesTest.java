package io.oneheap.stripe.core;

import static io.oneheap.protocol.Mode.NONE;
import static io.oneheap.protocol.Mode.READ;
import static io.oneheap.protocol.Mode.WRITE;
import static io.oneheap.stripe.core.Edits.edits;
import static io.oneheap.stripe.core.Edits.id;
import static io.oneheap.stripe.core.TestStripe.LEASE_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Exposures;
import io.oneheap.protocol.Limits;
import io.oneheap.protocol.Premises;
import io.oneheap.protocol.message.ToStripe;
import io.oneheap.stripe.settings.ServerSettings;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LeasesTest {
  private final TestStripe stripe = new TestStripe(1);
  private final TestNode a = stripe.node();
  private final TestNode b = stripe.node();

  @Test
  void aNodeThatRenewsKeepsItsLocks() {
    a.take(1, WRITE);
    b.acquire(1, WRITE);
    stripe.pass(5 * LEASE_MILLIS);
    b.hearsNothing();
  }

  @Test
  void aRenewalIsAnsweredOnlyOnceALaterRecordIsSaved() {
    stripe.holdDisks();
    IntStream.rangeClosed(1, 100).forEach(sentAt -> a.say(s -> s.renew(sentAt)));
    assertThat(a.renewals).isEmpty();

    stripe.releaseDisks();
    assertThat(a.renewals)
        .as("a bounded number, and the last")
        .containsExactly(1L, 2L, 3L, 4L, 5L, 6L, 7L, 8L, 9L, 10L, 11L, 12L, 100L);
  }

  @Test
  void theRenewalsOfIdleNodesShareTheirRecords() {
    var nodes = IntStream.range(0, 20).mapToObj(each -> stripe.node()).toList();
    nodes.forEach(node -> node.say(s -> s.renew(1)));
    long start = stripe.status().log().lastPosition();
    a.say(s -> s.renew(1));
    long record = stripe.status().log().lastPosition() - start;

    nodes.forEach(node -> node.say(s -> s.renew(2)));
    stripe.tick(2 * ServerSettings.TICK_NANOS);

    assertThat(nodes).allSatisfy(node -> assertThat(node.renewals).contains(2L));
    assertThat(stripe.status().log().lastPosition() - start).isLessThanOrEqualTo(3 * record);
  }

  @Test
  void aSilentNodeLosesItsLocksAfterAWholeLeaseAndNoSooner() {
    a.take(1, WRITE);
    a.frozen = true;
    b.acquire(1, WRITE);
    stripe.pass(LEASE_MILLIS);
    b.hearsNothing();

    stripe.pass(20);
    b.hears("grant #1 WRITE");
    a.hears("recall #1 NONE", "expired 0");
    assertThat(a.pipe.isClosed()).isTrue();
  }

  @Test
  void aNodeIsIgnoredOnceItsExpiryIsLoggedAndItsLocksMoveOnceThatIsSaved() {
    a.take(1, WRITE);
    b.acquire(1, WRITE);
    stripe.holdDisks();
    a.publish(edits().create(1));
    a.say(ToStripe::leave);
    a.publish(edits().create(2));
    a.say(s -> s.giveBack(id(1), a.token(1), NONE, 0, 0, Exposures.NONE));
    b.hearsNothing();

    stripe.releaseDisks();
    a.hears("recall #1 NONE", "saved 1", "expired 1");
    b.hears("grant #1 WRITE");
    assertThat(stripe.status().contents().objects()).isEqualTo(1);
  }

  @Test
  void aCheckInWhileTheExpiryIsUnsavedLearnsEveryResultAndChangesNothing() {
    a.save(edits().create(1, "x"));
    stripe.holdDisks();
    a.publish(edits().prepend(1, Limits.OBJECT_SLOTS));
    a.say(ToStripe::leave);
    a.checkIn(s -> s.batch(3, 1, Premises.NONE, edits().create(2).build()));
    a.hearsNothing();

    stripe.releaseDisks();
    a.hears("refused 2 OBJECT_TOO_LARGE", "expired 2");
    assertThat(stripe.status().contents().objects()).isEqualTo(1);
  }

  @Test
  void aPauseOfTheActiveCostsNobodyALease() {
    a.frozen = true;
    stripe.pass(10);
    stripe.tick(20 * ServerSettings.LEASE_NANOS);
    stripe.pass(LEASE_MILLIS / 2);
    a.take(1, WRITE);
  }

  @Test
  void timeInWhichNothingCouldBeSavedCostsNobodyALease() {
    a.frozen = true;
    stripe.pass(LEASE_MILLIS - 700);
    stripe.holdDisks();
    b.publish(edits().create(1));
    stripe.pass(1_000);
    stripe.releaseDisks();
    stripe.pass(100);
    a.take(1, WRITE);
  }

  @Test
  void theLocksOfAnExpiredNodeAreFreeAtOnceAndClearedAwayOverTime() {
    int locks = 100_000;
    a.say(s -> IntStream.rangeClosed(1, locks).forEach(lock -> s.claim(id(lock), WRITE, 0)));
    a.say(ToStripe::leave);
    b.take(locks / 2, WRITE);
    assertThat(stripe.status().contents().grants()).isEqualTo(locks);

    stripe.pass(1_000);
    assertThat(stripe.status().contents().grants()).isEqualTo(1);
    stripe.node().acquire(locks / 2, READ);
    b.hears("recall #" + locks / 2 + " READ");
  }

  @Test
  void aReaderWaitsForAWriterWhoseEarlierSelfStillHasTheLock() {
    a.say(s -> s.claim(id(1), WRITE, 0));
    a.frozen = true;
    TestNode rejoined = stripe.stranger();
    rejoined.checkIn(s -> s.claim(id(1), WRITE, 0));
    b.acquire(1, READ);
    b.hearsNothing();
    rejoined.hears("welcome 0", "recall #1 READ");

    stripe.pass(LEASE_MILLIS + 20);
    b.hearsNothing();

    rejoined.say(s -> s.giveBack(id(1), 0, READ, 0, 0, Exposures.NONE));
    b.hears("grant #1 READ");
  }

  @Test
  void aRejoinedNodeMayClaimALockThatHasYetToBeSweptFromItsEarlierSelf() {
    TestNode rejoined = stripe.node();
    a.say(s -> s.claim(id(1), WRITE, 0));
    a.say(ToStripe::leave);
    rejoined.say(s -> s.claim(id(1), WRITE, 0));
    b.acquire(1, READ);
    b.hearsNothing();
    rejoined.hears("recall #1 READ");
  }
}
