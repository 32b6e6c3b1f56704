package io.oneheap.stripe.core;

import static io.oneheap.protocol.Mode.NONE;
import static io.oneheap.protocol.Mode.READ;
import static io.oneheap.protocol.Mode.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.operator.Request;
import io.oneheap.stripe.memory.MemoryDirectory;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What the list of holders lets a new active do before nodes {@code b} and {@code c} are in. */
class KnownGrantsTest {
  /** By then a quiet node is listed for just the locks that it has. */
  private static final int SETTLED_MILLIS = 2_000;

  private static final long FAR = 1_000_000_000_000L;

  private final TestStripe stripe = new TestStripe(3);
  private final TestNode a = stripe.node();
  private final TestNode b = stripe.node();
  private final TestNode c = stripe.node();

  @Test
  @ExpectedToFail(value = "missing-node-holds-all-locks", withExceptions = AssertionError.class)
  void aMissingNodeThatHadJustJoinedHoldsUpNoFreeLock() {
    stripe.pass(SETTLED_MILLIS);
    stripe.node();
    stripe.pass(100);
    failOver();

    a.take(1, WRITE);
  }

  @Test
  void aMissingReaderHoldsUpOnlyWriters() {
    b.take(1, WRITE);
    stripe.pass(SETTLED_MILLIS);
    b.giveBack(1, READ);
    stripe.pass(SETTLED_MILLIS);
    failOver();

    a.take(1, READ);
    a.acquire(1, WRITE);
    a.hearsNothing();
    b.checkIn(s -> {});
    a.hears("grant #1 WRITE");
  }

  @Test
  void aLockWaitsForEachNodeThatHasLatelyHadIt() {
    stripe.pass(SETTLED_MILLIS);
    b.take(1, WRITE);
    b.giveBack(1, NONE);
    c.take(1, WRITE);
    c.giveBack(1, NONE);
    failOver();

    a.acquire(1, READ);
    c.checkIn(s -> {});
    a.hearsNothing();
    b.checkIn(s -> {});
    a.hears("grant #1 READ");
  }

  @Test
  void nodesThatTakeTurnsWriteNothingToTheLog() {
    stripe.pass(SETTLED_MILLIS);
    for (int turn = 0; turn < 30; turn++) {
      TestNode node = turn % 2 == 0 ? a : b;
      long before = stripe.status().counters().peerBytesSent();
      node.take(1, WRITE);
      node.giveBack(1, NONE);
      assertThat(stripe.status().counters().peerBytesSent() > before).isEqualTo(turn < 2);
      stripe.pass(100);
    }
  }

  @Test
  void aNodeIsStruckOffForARequestThatItWithdrewAndAGrantThatItDidNotClaim() {
    stripe.pass(SETTLED_MILLIS);
    c.take(1, WRITE);
    b.take(2, WRITE);
    b.acquire(1, WRITE);
    b.say(s -> s.withdraw(Edits.id(1)));
    failOver();
    b.checkIn(s -> {});
    c.checkIn(s -> {});
    b.heard();
    c.heard();
    b.take(3, WRITE);
    c.take(4, WRITE);
    b.acquire(4, WRITE);
    stripe.pass(SETTLED_MILLIS);
    b.say(s -> s.withdraw(Edits.id(4)));
    c.giveBack(4, NONE);
    stripe.pass(SETTLED_MILLIS);
    failOver();

    a.take(1, WRITE);
    a.take(2, WRITE);
    a.take(4, WRITE);
    a.acquire(3, WRITE);
    a.hearsNothing();
  }

  @Test
  void aLockWhoseReturnWasLostTakesTheStampOfItsHoldersCheckIn() {
    b.take(1, WRITE);
    stripe.pass(SETTLED_MILLIS);
    failOver();

    a.acquire(1, WRITE);
    b.checkIn(s -> s.seen(FAR));
    a.hears("grant #1 WRITE");
    assertThat(a.lockStamp).isEqualTo(FAR);
  }

  @Test
  void aLoneServerDoesNotTrustTheListOnItsDisk() throws IOException {
    TestStripe lone = new TestStripe(1);
    TestNode holder = lone.node();
    TestNode rival = lone.node();
    lone.pass(SETTLED_MILLIS);
    MemoryDirectory copy = TestStripe.copyOf(lone.active().directory);
    holder.take(1, WRITE);
    lone.restart(lone.active(), copy);
    lone.awaitServing();
    rival.checkIn(s -> {});
    rival.heard();

    rival.acquire(1, WRITE);
    rival.hearsNothing();
    holder.checkIn(s -> {});
    rival.hears("grant #1 WRITE");
  }

  @Test
  void nothingIsListedBelowLevelThree() throws IOException {
    TestStripe older = EarlierRelease.open("second-release");
    for (int node = 0; node < 3; node++) {
      EarlierRelease.returning(older);
    }
    older.pass(4_000); // They expire.
    TestNode node = older.node();
    older.pass(SETTLED_MILLIS);
    older.holdDisks();
    node.take(1, WRITE);
    older.releaseDisks();

    new TestOperator(older, older.active()).ask(Request.raise(3));
    older.pass(SETTLED_MILLIS);
    older.holdDisks();
    node.acquire(2, WRITE);
    node.hearsNothing(); // A lone server holds only what it has saved.
    older.releaseDisks();
    node.hears("grant #2 WRITE");
  }

  private void failOver() {
    stripe.failOver();
    a.checkIn(s -> {});
    a.heard();
  }
}
