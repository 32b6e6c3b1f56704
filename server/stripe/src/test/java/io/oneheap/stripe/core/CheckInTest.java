package io.oneheap.stripe.core;

import static io.oneheap.protocol.Mode.NONE;
import static io.oneheap.protocol.Mode.READ;
import static io.oneheap.protocol.Mode.WRITE;
import static io.oneheap.protocol.Want.NO_COPY;
import static io.oneheap.stripe.core.Edits.edits;
import static io.oneheap.stripe.core.Edits.id;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Premises;
import io.oneheap.protocol.Want;
import io.oneheap.protocol.message.CheckIn;
import io.oneheap.protocol.message.ToStripe;
import io.oneheap.stripe.memory.Pipe;
import org.junit.jupiter.api.Test;

class CheckInTest {
  private final TestStripe stripe = new TestStripe(1);
  private final TestNode a = stripe.node();
  private final TestNode b = stripe.node();

  @Test
  void workThatArrivesBeforeTheWelcomeWaitsInOrder() {
    TestNode late = stripe.stranger();
    stripe.holdDisks();
    late.checkIn(s -> {});
    late.acquire(1, WRITE);
    late.fetch(id(2), NO_COPY);
    late.publish(edits().create(3));
    late.hearsNothing();

    stripe.releaseDisks();
    late.hears("welcome 0", "grant #1 WRITE", "copy #2 []", "saved 1");
  }

  @Test
  void aBatchFromTheOldConnectionIsAppliedOnceAndAnsweredOnTheNew() {
    a.save(edits().create(1));
    stripe.holdDisks();
    a.publish(edits().prepend(1, 1));
    Pipe old = a.pipe;
    a.checkIn(s -> s.batch(2, 1, Premises.NONE, edits().prepend(1, 1).build()));
    assertThat(old.isClosed()).isTrue();

    stripe.releaseDisks();
    a.fetch(id(1), NO_COPY);
    a.hears("welcome 2", "copy #1 [null]");
  }

  @Test
  void unclaimedGrantsAreTakenBackOnlyOnceTheResendsAreSaved() {
    a.take(1, WRITE);
    a.hangUp();
    b.acquire(1, WRITE, new Want(id(1), NO_COPY));

    a.beginCheckIn();
    stripe.pass(100);
    stripe.holdDisks();
    a.publish(edits().create(1, "resent"));
    a.say(ToStripe::checkedIn);
    b.hearsNothing();

    stripe.releaseDisks();
    b.hears("copy #1 [resent]", "grant #1 WRITE");
  }

  @Test
  void aRecallThatWasLostIsSentAgainAfterTheWelcome() {
    a.take(1, WRITE);
    b.acquire(1, WRITE);
    a.hears("recall #1 NONE");

    a.checkInClaiming(1, WRITE);
    a.hears("welcome 0", "recall #1 NONE");
    b.hearsNothing();
  }

  @Test
  void anUpgradeThatWasLostIsTakenBackAndTheOldTokenWorks() {
    a.take(1, READ);
    a.pipe.farEnd.hold(true);
    a.acquire(1, WRITE);
    a.checkInClaiming(1, READ);
    b.take(1, READ);

    a.giveBack(1, NONE);
    b.take(1, WRITE);
  }

  @Test
  void anUnfinishedCheckInTakesNothingBack() {
    a.take(1, WRITE);
    a.beginCheckIn();
    a.hangUp();
    b.acquire(1, WRITE);
    stripe.pass(100);
    b.hearsNothing();

    a.checkInClaiming(1, WRITE);
    a.hears("welcome 0", "recall #1 NONE");
  }

  @Test
  void aNodeWhoseCheckInIsMalformedExpiresInsteadOfRetryingForEver() {
    a.take(1, WRITE);
    b.acquire(1, WRITE);
    a.heard();
    a.checkIn(s -> s.batch(2, 0, Premises.NONE, edits().create(1).build()));
    b.hears("grant #1 WRITE");

    a.checkIn(s -> {});
    a.hears("expired 0");
  }

  @Test
  void aLateCheckInFromAnEarlierConnectionIsIgnored() {
    a.checkIn(s -> {});
    a.hears("welcome 0");
    a.take(1, WRITE);
    Pipe current = a.pipe;

    a.connections = 0;
    a.checkIn(s -> {});
    assertThat(a.pipe.isClosed()).isTrue();
    assertThat(current.isClosed()).isFalse();
    b.acquire(1, WRITE);
    b.hearsNothing();
  }

  @Test
  void aCheckInWithAnotherViewIsTurnedAway() {
    a.connect(stripe.active());
    a.say(s -> s.checkIn(new CheckIn(stripe.status().view() + 1, 99, true, 1, 0, 0, 0, "n")));
    assertThat(a.pipe.isClosed()).isTrue();
    assertThat(stripe.status().contents().nodes()).isEqualTo(2);
  }

  @Test
  void aNodeThatHasSeenMoreIsRejectedOnceTheViewIsConfirmed() {
    a.highestStamp = 7;
    stripe.holdDisks();
    a.checkIn(s -> s.batch(8, 7, Premises.NONE, edits().create(1).build()));
    a.hearsNothing();

    stripe.releaseDisks();
    assertThat(a.heard()).singleElement().asString().contains("rejected", "lost saved changes");
    assertThat(stripe.status().contents().objects()).isZero();
  }

  @Test
  void anUnknownIncarnationThatHadJoinedIsToldItIsForgotten() {
    TestNode ancient = stripe.stranger();
    ancient.joined = true;
    ancient.checkIn(s -> s.batch(1, 0, Premises.NONE, edits().create(1).build()));
    ancient.hears("expired and forgotten");
    assertThat(stripe.status().contents().objects()).isZero();
  }
}
