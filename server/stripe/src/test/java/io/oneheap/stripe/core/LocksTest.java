package io.oneheap.stripe.core;

import static io.oneheap.protocol.Mode.NONE;
import static io.oneheap.protocol.Mode.READ;
import static io.oneheap.protocol.Mode.WRITE;
import static io.oneheap.protocol.Want.NO_COPY;
import static io.oneheap.stripe.core.Edits.edits;
import static io.oneheap.stripe.core.Edits.id;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Exposures;
import io.oneheap.protocol.Limits;
import io.oneheap.protocol.Want;
import java.util.List;
import org.junit.jupiter.api.Test;

class LocksTest {
  private final TestStripe stripe = new TestStripe(1);
  private final TestNode a = stripe.node();
  private final TestNode b = stripe.node();
  private final TestNode c = stripe.node();

  @Test
  void nodesAreServedInOrderAndEachHolderIsRecalledOnce() {
    a.take(1, WRITE);
    b.acquire(1, WRITE);
    c.acquire(1, WRITE);
    a.hears("recall #1 NONE");

    a.giveBack(1, NONE);
    b.hears("grant #1 WRITE", "recall #1 NONE");
    c.hearsNothing();

    b.giveBack(1, NONE);
    c.hears("grant #1 WRITE");
    assertThat(List.of(a.token(1), b.token(1), c.token(1))).isSorted().doesNotHaveDuplicates();
  }

  @Test
  void aWriterDowngradesForReadersWhoAreGrantedTogether() {
    a.take(1, WRITE);
    b.acquire(1, READ);
    c.acquire(1, READ);
    a.hears("recall #1 READ");

    a.giveBack(1, READ);
    b.hears("grant #1 READ");
    c.hears("grant #1 READ");
    a.hearsNothing();
  }

  @Test
  void aReaderDoesNotPassAWaitingWriter() {
    a.take(1, READ);
    b.acquire(1, WRITE);
    c.acquire(1, READ);
    c.hearsNothing();

    a.giveBack(1, NONE);
    b.hears("grant #1 WRITE", "recall #1 READ");
  }

  @Test
  void anUpgradeRecallsOnlyTheOtherReaders() {
    a.take(1, READ);
    b.take(1, READ);
    a.acquire(1, WRITE);
    a.hearsNothing();
    b.hears("recall #1 NONE");

    b.giveBack(1, NONE);
    a.hears("grant #1 WRITE");
  }

  @Test
  void twoUpgradesTakeTurns() {
    a.take(1, READ);
    b.take(1, READ);
    a.acquire(1, WRITE);
    b.acquire(1, WRITE);
    b.giveBack(1, NONE);
    a.hears("grant #1 WRITE", "recall #1 NONE");

    a.giveBack(1, NONE);
    b.hears("recall #1 NONE", "grant #1 WRITE");
  }

  @Test
  void raisingARequestKeepsItsPlaceAndTightensTheRecall() {
    a.take(1, WRITE);
    b.acquire(1, READ);
    c.acquire(1, WRITE);
    b.acquire(1, WRITE);
    a.hears("recall #1 READ", "recall #1 NONE");

    a.giveBack(1, NONE);
    b.hears("grant #1 WRITE", "recall #1 NONE");
  }

  @Test
  void returningAReadGrantDoesNotCancelTheWriteGrantThatCrossedIt() {
    a.take(1, READ);
    long readToken = a.token(1);
    a.take(1, WRITE);
    a.say(s -> s.giveBack(id(1), readToken, NONE, 0, 0, Exposures.NONE));

    b.acquire(1, WRITE);
    b.hearsNothing();
    a.hears("recall #1 NONE");
  }

  @Test
  void aRidingReturnPassesTheLockOnOnlyOnceTheBatchIsSaved() {
    a.save(edits().create(1, "old"));
    a.take(1, WRITE);
    b.fetch(id(1), NO_COPY);
    b.hears("copy #1 [old]");
    b.acquire(1, WRITE, new Want(id(1), a.highestStamp));

    stripe.holdDisks();
    a.publish(edits().set(id(1), "new"));
    a.giveBack(1, NONE);
    b.hearsNothing();

    stripe.releaseDisks();
    b.hears("invalidate #1", "copy #1 [new]", "grant #1 WRITE");
  }

  @Test
  void aRidingReturnWaitsForARefusalToo() {
    a.take(1, WRITE);
    stripe.holdDisks();
    a.publish(edits().create(1, "x"));
    a.publish(edits().prepend(1, Limits.OBJECT_SLOTS));
    a.giveBack(1, NONE);
    b.acquire(1, WRITE);
    b.hearsNothing();

    stripe.releaseDisks();
    a.hears("saved 1", "refused 2 OBJECT_TOO_LARGE");
    b.hears("grant #1 WRITE");
  }

  @Test
  void aNodeMayAskAgainWhileItsOwnReturnIsRiding() {
    a.take(1, WRITE);
    stripe.holdDisks();
    a.publish(edits().create(1));
    a.giveBack(1, NONE);
    a.acquire(1, WRITE);

    stripe.releaseDisks();
    a.hears("saved 1", "grant #1 WRITE");
  }

  @Test
  void aDeadConnectionLosesItsRequestsAndKeepsItsGrants() {
    a.take(1, WRITE);
    b.take(2, WRITE);
    b.acquire(1, WRITE);
    c.acquire(1, WRITE);
    c.acquire(2, WRITE);
    b.hangUp();

    a.giveBack(1, NONE);
    c.hears("grant #1 WRITE");
  }

  @Test
  void theCreatorOfAnObjectHasItsLockWithoutAsking() {
    a.say(s -> s.claim(id(1), WRITE, 0));
    b.acquire(1, WRITE);
    a.hears("recall #1 NONE");

    a.say(s -> s.giveBack(id(1), 0, NONE, 0, 0, Exposures.NONE));
    b.hears("grant #1 WRITE");
  }

  @Test
  void aNodeThatClaimsAnothersLockAsNewIsDisconnected() {
    a.take(1, WRITE);
    b.say(s -> s.claim(id(1), WRITE, 0));
    assertThat(b.pipe.isClosed()).isTrue();
    a.hearsNothing();
  }

  @Test
  void aReturnedLockIsForgotten() {
    a.take(1, READ);
    b.take(1, READ);
    assertThat(stripe.status().contents().grants()).isEqualTo(2);

    a.giveBack(1, NONE);
    b.giveBack(1, NONE);
    assertThat(stripe.status().contents().grants()).isZero();
  }

  @Test
  void aLenderGetsItsLockBackWithWhatChangedAndNobodyIsRecalledAgain() {
    a.save(edits().create(1, "old"));
    lendToB(new Want(id(1), a.highestStamp));
    b.hears("grant #1 WRITE", "lent #1");

    b.save(edits().set(id(1), "new"));
    b.giveBack(1, NONE);
    a.hears("invalidate #1", "copy #1 [new]", "grant #1 WRITE");
  }

  @Test
  void aLenderHoldsUpNoReader() {
    lendToB();
    c.acquire(1, READ);
    b.hears("grant #1 WRITE", "lent #1", "recall #1 READ");

    b.giveBack(1, READ);
    c.hears("grant #1 READ");
    b.giveBack(1, NONE);
    c.giveBack(1, NONE);
    a.hearsNothing();
  }

  @Test
  void aLenderThatNeedsItsLockRecallsIt() {
    lendToB();
    a.acquire(1, WRITE);
    b.hears("grant #1 WRITE", "lent #1", "recall #1 NONE");
  }

  @Test
  void aLockThatSeveralNodesAwaitIsNotLent() {
    a.take(1, WRITE);
    b.acquire(1, WRITE);
    c.acquire(1, WRITE);
    a.say(s -> s.lend(id(1), List.of()));
    a.giveBack(1, NONE);
    b.giveBack(1, NONE);
    c.hears("grant #1 WRITE");

    c.giveBack(1, NONE);
    a.hears("recall #1 NONE");
  }

  private void lendToB(Want... wants) {
    a.take(1, WRITE);
    b.acquire(1, WRITE);
    a.hears("recall #1 NONE");
    a.say(s -> s.lend(id(1), List.of(wants)));
    a.giveBack(1, NONE);
  }
}
