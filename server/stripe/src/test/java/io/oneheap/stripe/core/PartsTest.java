package io.oneheap.stripe.core;

import static io.oneheap.protocol.Mode.NONE;
import static io.oneheap.protocol.Mode.WRITE;
import static io.oneheap.protocol.Part.ABORTED;
import static io.oneheap.protocol.Want.NO_COPY;
import static io.oneheap.stripe.core.Edits.bucket;
import static io.oneheap.stripe.core.Edits.edits;
import static io.oneheap.stripe.core.Edits.id;
import static io.oneheap.stripe.core.Edits.ref;
import static io.oneheap.stripe.core.TestStripe.LEASE_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Limits;
import io.oneheap.protocol.Premises;
import io.oneheap.protocol.Ref;
import io.oneheap.protocol.Want;
import io.oneheap.replication.base.ReplicaSettings;
import io.oneheap.stripe.settings.GarbageSettings;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What one stripe does with parts, while it hears only from their writers. */
class PartsTest {
  private static final int MORTAL = (int) Ids.WELL_KNOWN_SERIALS;
  private static final long STAMP = 1_001;

  private final TestHeap heap =
      new TestHeap(
          2,
          3,
          1_000_000,
          ReplicaSettings.DEFAULTS.withSnapshotAfterBytes(10_000),
          GarbageSettings.DEFAULTS);
  private final TestStripe stripe = heap.stripe(0);
  private final TestNode a = stripe.node();
  private final TestNode b = stripe.node();
  private final TestNode c = stripe.node();
  private final TestNode elsewhere = heap.stripe(1).node();

  @BeforeEach
  void createTwoObjects() {
    heap.holdLinks(true);
    a.save(edits().create(1, "old").create(2, "old"));
  }

  @Test
  void aVoteInvalidatesOtherCopiesAndOnlyItsObjectsWaitForTheOutcome() {
    b.fetch(id(1), NO_COPY);
    b.hears("copy #1 [old]");
    TestAttempt attempt = attempt(a).prepare(0, edits().set(id(1), "new"));
    b.say(s -> s.fetch(List.of(new Want(id(1), NO_COPY), new Want(id(2), NO_COPY))));
    b.hears("invalidate #1", "copy #2 [old]");

    attempt.decide(STAMP);
    b.hears("copy #1 [new]");
    assertThat(List.of(a.through, b.through)).containsOnly(STAMP);
    b.fetch(id(1), STAMP);
    b.hears("unchanged #1");
  }

  @Test
  void aPastReadWaitsForAPartThatMayLieBeforeItsMoment() {
    TestAttempt attempt = attempt(a).prepare(0, edits().set(id(1), "new"));
    c.say(s -> s.fetchAt(1, STAMP, new long[] {id(1), id(2)}));
    c.hears("at 1:", "copy #2 [old]");

    attempt.decide(STAMP);
    c.hears("at 1:", "copy #1 [new]");
  }

  @Test
  void nothingIsToldOrShownBeforeItIsSaved() {
    stripe.holdDisks();
    TestAttempt attempt = attempt(a);
    attempt.send(0, edits().set(id(1), "new"));
    a.hearsNothing();
    stripe.releaseDisks();
    a.hears("prepared 2 vote 128");

    a.fetch(id(1), NO_COPY);
    stripe.holdDisks();
    attempt.tell(0, STAMP);
    a.hearsNothing();
    stripe.releaseDisks();
    a.hears("decided 2 at " + STAMP, "copy #1 [new]");
  }

  @Test
  void anAbortLeavesTheObjectAsItWas() {
    TestAttempt attempt = attempt(a).prepare(0, edits().set(id(1), "new"));
    b.fetch(id(1), NO_COPY);
    attempt.decide(ABORTED);
    b.hears("copy #1 [old]");
  }

  @Test
  void anAbortAheadOfItsPartRefusesThatPartAndNoEarlierBatch() {
    long earlier = ++a.lastBatch;
    TestAttempt attempt = attempt(a);
    attempt.tell(0, ABORTED);
    a.say(s -> s.batch(earlier, 0, Premises.NONE, edits().set(id(2), "earlier").build()));
    attempt.send(0, edits().set(id(1), "new"));
    a.hears("saved 2", "refused 3 ABORTED");
  }

  @Test
  void aPartIsCheckedAsABatchIsAndOnceRefusedHoldsBackNothing() {
    stripe.holdDisks();
    attempt(a).send(0, edits().prepend(1, Limits.OBJECT_SLOTS));
    b.publish(edits().set(id(1), "held back"));
    stripe.releaseDisks();
    b.hears("saved 1");

    attempt(a).send(0, edits().set(id(2), ref(MORTAL)));
    TestAttempt blind = attempt(a);
    blind.premises =
        new Premises(List.of(), List.of(new Premises.Base(id(1), 0, Premises.Scope.WHOLE, 0)));
    blind.send(0, edits().prepend(1, 1));
    TestAttempt forStranger = attempt(a);
    forStranger.callers = List.of(99L);
    forStranger.send(0, edits());
    assertThat(a.heard())
        .contains(
            "refused 2 OBJECT_TOO_LARGE",
            "refused 3 COLLECTED",
            "refused 4 CONFLICT",
            "refused 5 DEPENDS_ON_REFUSED");
  }

  @Test
  void aPartThatMeetsAnotherIsAbortedEvenIfThatIsNotYetSaved() {
    stripe.holdDisks();
    attempt(a).send(0, edits().set(id(1), "first"));
    attempt(b).send(0, edits().set(id(2), "second").set(id(1), "second"));
    stripe.releaseDisks();
    a.hears("prepared 2 vote 128");
    b.hears("refused 1 ABORTED");
    attempt(b).prepare(0, edits().set(id(2), "second"));
  }

  @Test
  void aBatchThatMeetsAPartWaitsWithItsNodesLaterBatchesAndReturns() {
    b.take(7, WRITE);
    TestAttempt attempt = attempt(a).prepare(0, edits().set(id(1), "part"));
    b.publish(edits().set(id(1), "batch"));
    b.publish(edits().create(3));
    b.giveBack(7, NONE);
    c.acquire(7, WRITE);
    c.save(edits().create(4));
    b.hearsNothing();

    attempt.tell(0, STAMP);
    b.hears("saved 1", "saved 2");
    c.fetch(id(1), NO_COPY);
    c.hears("grant #7 WRITE", "copy #1 [batch]");
    assertThat(c.lockStamp).isGreaterThan(STAMP);
  }

  @Test
  void noNewPartKeepsAWaitingBatchOut() {
    attempt(a).prepare(0, edits().set(id(1), "part"));
    b.publish(edits().set(id(1), "batch").set(id(2), "batch"));
    attempt(c).send(0, edits().set(id(2), "later part"));
    c.hears("refused 1 ABORTED");
  }

  @Test
  void aWelcomeWaitsForAResendThatIsHeldBack() {
    TestAttempt attempt = attempt(a).prepare(0, edits().set(id(1), "part"));
    b.publish(edits().prepend(1, 1));
    b.checkIn(s -> s.batch(1, 0, Premises.NONE, edits().prepend(1, 1).build()));
    b.hearsNothing();

    attempt.tell(0, STAMP);
    b.fetch(id(1), NO_COPY);
    b.hears("welcome 1", "copy #1 [null, part]");
  }

  @Test
  void anExpiryDropsWhatIsHeldBackAndFreesTheReturnsBehindIt() {
    b.take(7, WRITE);
    TestAttempt attempt = attempt(a).prepare(0, edits().set(id(1), "part"));
    b.publish(edits().set(id(1), "batch"));
    b.giveBack(7, NONE);
    c.acquire(7, WRITE);
    b.say(s -> s.leave());
    b.hears("expired 0");
    c.hears("grant #7 WRITE");

    attempt.decide(STAMP);
    c.fetch(id(1), NO_COPY);
    c.hears("copy #1 [part]");
  }

  @Test
  void aNamedLockWaitsForTheOutcomeAndTakesItsStamp() {
    a.take(7, WRITE);
    TestAttempt attempt = attempt(a);
    attempt.locks = List.of(id(7));
    attempt.prepare(0, edits());
    a.giveBack(7, NONE);
    b.acquire(7, WRITE);
    b.hearsNothing();

    attempt.decide(STAMP);
    b.hears("grant #7 WRITE");
    assertThat(b.lockStamp).isEqualTo(STAMP);
  }

  @Test
  void aGrantDoesNotWaitForACopyThatItBrings() {
    TestAttempt attempt = attempt(a).prepare(0, edits().set(id(1), "new"));
    b.acquire(7, WRITE, new Want(id(1), NO_COPY), new Want(id(2), NO_COPY));
    b.hears("copy #2 [old]", "grant #7 WRITE");
    attempt.decide(STAMP);
    b.hears("copy #1 [new]");
  }

  @Test
  void aNeighbourThatAPartChangesIsLeftOut() {
    a.save(edits().create(3, ref(1), ref(2)));
    attempt(a).prepare(0, edits().set(id(1), "new"));
    b.fetch(id(3), NO_COPY);
    assertThat(b.heard()).hasSize(2).first().isEqualTo("copy #2 [old]");
  }

  @Test
  void aPushWaitsForTheOutcomeAndIsAPatch() {
    a.save(edits().create(3, "old", "x".repeat(500)));
    b.fetch(id(3), NO_COPY);
    b.say(s -> s.subscribe(id(3), 1));
    TestAttempt attempt = attempt(a).prepare(0, edits().set(id(3), "new"));
    stripe.pass(10);
    b.hears("copy #3", "invalidate #3");

    attempt.decide(STAMP);
    stripe.pass(10);
    b.hears("patch #3 [0=new]");
  }

  @Test
  void whatAPartCreatesIsFollowedForItsWriterAndOthersMayReferToItAlready() {
    TestAttempt attempt = attempt(a).prepare(0, edits().create(MORTAL, "new"));
    b.save(edits().create(3, ref(MORTAL)));
    attempt.decide(STAMP);
    b.save(edits().set(id(MORTAL), "newer"));
    stripe.pass(10);
    a.hears("invalidate #" + MORTAL);
  }

  @Test
  void anotherStripesObjectsMayBeReferredToAlsoInThePastButNotChanged() {
    long foreign = Ids.of(MORTAL, 1);
    b.save(edits().set(bucket(1), new Ref(foreign), "key", new Ref(foreign)));
    long moment = b.through;
    c.say(s -> s.guess(bucket(1)));
    b.save(edits().empty(bucket(1)));
    c.say(s -> s.fetchAt(1, moment, new long[] {bucket(1)}));
    assertThat(c.heard()).hasSize(2).first().isEqualTo("at 1:");

    b.publish(edits().set(foreign, "x"));
    assertThat(b.pipe.isClosed()).isTrue();
  }

  @Test
  void aScanWaitsForAPartThatAddsOrRemovesAnEntryOfItsMapAndForNoOther() {
    a.save(edits().set(bucket(1), ref(8), 1, "a"));
    TestAttempt removal = attempt(a).prepare(0, edits().empty(bucket(1)));
    TestAttempt addition = attempt(a).prepare(0, edits().set(bucket(2), ref(9), 2, "b"));
    for (int map : new int[] {7, 8, 9}) {
      b.say(s -> s.scan(map, id(map), 0, 0));
    }
    b.hears("page [] of 0");

    attempt(c).prepare(0, edits().set(bucket(3), ref(9), 3, "too late to wait for"));
    addition.decide(STAMP);
    b.hears("page [] of 1, more");
    removal.decide(STAMP + 2);
    b.hears("page [] of 0");
  }

  @Test
  void thePastPlacesAPartAtItsStampThoughLaterBatchesWereAppliedFirst() {
    TestAttempt attempt =
        attempt(a).prepare(0, edits().set(id(1), "new").set(bucket(1), ref(9), 1, "a"));
    a.say(s -> s.seen(2 * STAMP));
    a.save(edits().set(id(2), "new").set(bucket(2), ref(9), 2, "b"));
    read(STAMP);
    c.hears("at 1:", "copy #2 [old]");

    attempt.decide(STAMP);
    c.hears("at 1:", "copy #1 [new]", "page [] of 1, more");
    read(STAMP - 1);
    c.hears("at 1:", "copy #1 [old]", "at 1:", "copy #2 [old]", "page [] of 0, more");
    read(2 * STAMP);
    c.hears("at 1:", "copy #1 [new]", "at 1:", "copy #2 [old]", "page [] of 1, more");
  }

  @Test
  void aVoteReservesRoomUntilItsOutcome() {
    TestAttempt attempt = attempt(a).prepare(0, edits().create(3, "x".repeat(1_100_000)));
    b.publish(edits().create(4));
    b.hears("refused 1 STORE_FULL");
    attempt.decide(ABORTED);
    b.save(edits().create(4));
  }

  @Test
  void aCheckInRetellsEveryPartButThoseThatWereAbortedOrAreDone() {
    attempt(a).prepare(0, edits()).decide(STAMP);
    attempt(a).prepare(0, edits()).decide(STAMP + 100);
    attempt(a).prepare(0, edits()).decide(ABORTED);
    TestAttempt last = attempt(a);
    last.done = 2;
    last.prepare(0, edits());

    a.checkIn(last.part(0, edits()));
    a.hears("decided 3 at " + (STAMP + 100), "prepared 5 vote " + last.stamp, "welcome 5");
  }

  @Test
  void aNewActiveInheritsPartsFromASnapshot() {
    attempt(a).prepare(0, edits()).decide(STAMP);
    TestAttempt attempt = attempt(a);
    attempt.locks = List.of(id(7));
    attempt.prepare(0, edits().set(id(1), "part"));
    TestAttempt barred = attempt(a);
    barred.tell(0, ABORTED);
    c.save(edits().create(3));
    for (int i = 0; i < 20; i++) {
      c.save(edits().set(id(3), Integer.toString(i).repeat(5_000)));
      stripe.pass(100);
    }
    assertThat(stripe.active().directory.list().keySet()).anyMatch(f -> f.contains("snapshot"));
    failOverToARestartedServer();

    a.checkIn(barred.part(0, edits()));
    a.hears(
        "refused 4 ABORTED",
        "decided 2 at " + STAMP,
        "prepared 3 vote " + attempt.stamp,
        "welcome 4");
    b.checkIn(s -> {});
    c.checkIn(s -> {});
    b.acquire(7, WRITE);
    b.fetch(id(1), NO_COPY);
    c.publish(edits().set(id(1), "batch"));
    b.hears("welcome 0");
    c.hears("welcome 21");

    attempt.decide(attempt.stamp + 1);
    stripe.pass(10);
    b.hears("copy #1 [part]", "grant #7 WRITE", "invalidate #1");
    c.hears("saved 22");
  }

  @Test
  void anOutcomeThatIsRepeatedAfterAFailoverIsAppliedOnce() {
    TestAttempt attempt = attempt(a).prepare(0, edits().prepend(1, 1));
    a.pipe.farEnd.hold(true);
    attempt.tell(0, STAMP);
    stripe.failOver();

    a.checkIn(s -> s.outcome(2, STAMP));
    a.fetch(id(1), NO_COPY);
    a.hears("decided 2 at " + STAMP, "welcome 2", "copy #1 [null, old]");
  }

  @Test
  void aPartOutlastsItsWritersLease() {
    a.take(7, WRITE);
    TestAttempt attempt = attempt(a);
    attempt.locks = List.of(id(7));
    attempt.prepare(0, edits());
    a.frozen = true;
    b.acquire(7, WRITE);
    stripe.pass(2 * LEASE_MILLIS);
    assertThat(stripe.status().contents().nodes()).isEqualTo(2);
    b.hearsNothing();
  }

  @Test
  void aPartThatDoesNotNameThisStripeOrAnOutcomeBelowTheVoteEndsTheConnection() {
    TestAttempt attempt = attempt(a).prepare(0, edits());
    attempt.tell(0, attempt.stamp - 1);
    b.say(attempt(c).part(0, edits()));
    assertThat(List.of(a.pipe.isClosed(), b.pipe.isClosed())).containsOnly(true);
  }

  @Test
  void askingForAnotherStripesLockOrObjectEndsTheConnection() {
    long foreign = Ids.of(MORTAL, 1);
    a.say(s -> s.acquire(foreign, WRITE, List.of()));
    b.say(s -> s.claim(foreign, WRITE, 0));
    c.fetch(foreign, NO_COPY);
    for (TestNode node : List.of(a, b, c)) {
      node.hearsNothing();
      assertThat(node.pipe.isClosed()).isTrue();
    }
  }

  private TestAttempt attempt(TestNode writer) {
    return new TestAttempt(writer, elsewhere);
  }

  private void read(long moment) {
    c.say(s -> s.fetchAt(1, moment, new long[] {id(1), id(2)}));
    c.say(s -> s.scanAt(1, moment, 1, id(9), 0, 0));
  }

  /** Goes on until the active is one that has read its state back from its disk. */
  private void failOverToARestartedServer() {
    var original = List.copyOf(stripe.servers);
    while (original.contains(stripe.active())) {
      stripe.failOver();
    }
  }
}
