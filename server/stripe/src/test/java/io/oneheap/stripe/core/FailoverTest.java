package io.oneheap.stripe.core;

import static io.oneheap.protocol.Mode.NONE;
import static io.oneheap.protocol.Mode.READ;
import static io.oneheap.protocol.Mode.WRITE;
import static io.oneheap.protocol.Want.NO_COPY;
import static io.oneheap.stripe.core.Edits.edits;
import static io.oneheap.stripe.core.Edits.id;
import static io.oneheap.stripe.core.TestStripe.LEASE_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Limits;
import io.oneheap.protocol.Premises;
import io.oneheap.protocol.Want;
import io.oneheap.protocol.message.Role;
import io.oneheap.protocol.operator.ServerStatus;
import io.oneheap.stripe.memory.MemoryServer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FailoverTest {
  private final TestStripe stripe = new TestStripe(3);
  private final TestNode a = stripe.node();
  private final TestNode b = stripe.node();
  private final TestNode c = stripe.node();

  @Test
  void resentBatchesTakeEffectOnceWhetherOrNotTheyWereSaved() {
    a.save(edits().create(1));
    a.pipe.farEnd.hold(true);
    a.publish(edits().prepend(1, 1));
    stripe.failOver();

    a.checkIn(
        s -> {
          s.batch(2, 1, Premises.NONE, edits().prepend(1, 1).build());
          s.batch(3, 1, TestNode.after(2), edits().prepend(1, 1).build());
        });
    a.fetch(id(1), NO_COPY);
    a.hears("welcome 3", "copy #1 [null, null]");
  }

  @Test
  void aBatchThatDependsOnARefusalFromAnEarlierViewIsRefused() {
    a.save(edits().create(1, "x"));
    a.pipe.farEnd.hold(true);
    a.publish(edits().prepend(1, Limits.OBJECT_SLOTS));
    stripe.failOver();

    a.checkIn(s -> s.batch(3, 1, TestNode.after(2), edits().create(2).build()));
    a.hears("refused 2 OBJECT_TOO_LARGE", "refused 3 DEPENDS_ON_REFUSED", "welcome 3");
  }

  @Test
  void anUnclaimedLockWaitsForEveryNodeThatHadJustJoined() {
    stripe.failOver();
    a.checkIn(s -> {});
    b.checkIn(s -> {});
    a.acquire(1, READ);
    a.hears("welcome 0");

    c.checkIn(s -> {});
    a.hears("grant #1 READ");
  }

  @Test
  void aMissingNodeGetsAWholeLeaseFromTheStartOfTheView() {
    c.take(1, WRITE);
    c.frozen = true;
    stripe.pass(LEASE_MILLIS - 1_500);
    stripe.failOver();
    a.checkIn(s -> {});
    b.checkIn(s -> {});
    a.acquire(1, WRITE);
    stripe.pass(LEASE_MILLIS - 1_000);
    a.hears("welcome 0");

    stripe.pass(1_100);
    a.hears("grant #1 WRITE");
    c.checkIn(s -> {});
    c.hears("expired 0");
  }

  @Test
  void aClaimedWriteGrantMovesAtOnceAndItsTokensKeepRising() {
    a.take(1, WRITE);
    stripe.failOver();
    a.checkInClaiming(1, WRITE);
    b.checkIn(s -> {});
    b.acquire(1, WRITE);
    a.hears("welcome 0", "recall #1 NONE");

    a.giveBack(1, NONE);
    b.hears("welcome 0", "grant #1 WRITE");
    assertThat(b.token(1)).isGreaterThan(a.token(1));

    b.giveBack(1, NONE);
    a.take(1, READ);
  }

  @Test
  void aClaimedReadGrantDoesNotShowThatNobodyElseHasOne() {
    a.take(1, READ);
    c.take(1, READ);
    stripe.failOver();
    a.checkInClaiming(1, READ);
    a.acquire(1, WRITE);
    b.checkIn(s -> {});
    a.hears("welcome 0");

    c.checkInClaiming(1, READ);
    c.hears("welcome 0", "recall #1 NONE");
    a.hearsNothing();
    c.giveBack(1, NONE);
    a.hears("grant #1 WRITE");
  }

  @Test
  void aNodeCountsAsCheckedInOnlyOnceItsResendsAreSaved() {
    c.take(1, WRITE);
    stripe.failOver();
    a.checkIn(s -> {});
    b.checkIn(s -> {});
    a.acquire(1, WRITE, new Want(id(1), NO_COPY));
    stripe.holdDisks();
    c.checkIn(s -> s.batch(1, 0, Premises.NONE, edits().create(1, "returned behind this").build()));
    a.hears("welcome 0");

    stripe.releaseDisks();
    a.hears("copy #1 [returned behind this]", "grant #1 WRITE");
  }

  @Test
  void everyConnectedNodeHearsOfTheNewActive() {
    List<TestNode> watchers = new ArrayList<>();
    for (MemoryServer server : stripe.servers) {
      watchers.add(stripe.stranger());
      watchers.get(watchers.size() - 1).connect(server);
    }
    stripe.failOver();

    ServerStatus now = stripe.status();
    assertThat(watchers.get(now.self()).roles)
        .endsWith(new Role(now.heap(), now.view(), true, now.self(), now.servers()));
  }

  @Test
  void anActiveThatLosesItsMirrorsRenewsNothingAndEndsItsCheckIns() {
    MemoryServer active = stripe.active();
    stripe.servers.stream().filter(server -> server != active).forEach(MemoryServer::kill);
    a.publish(edits().create(1));
    a.renewals.clear();
    stripe.pass(4 * LEASE_MILLIS);

    a.hearsNothing();
    assertThat(a.renewals).isEmpty();
    assertThat(a.pipe.isClosed()).isTrue();
  }

  @Test
  void aMillionClaimsAreAllHonoured() {
    int locks = 1_000_000;
    stripe.failOver();
    a.checkIn(s -> IntStream.rangeClosed(1, locks).forEach(l -> s.claim(id(l), WRITE, l)));
    b.checkIn(s -> {});
    b.acquire(locks, WRITE);

    a.hears("welcome 0", "recall #" + locks + " NONE");
    assertThat(stripe.status().contents().grants()).isEqualTo(locks);
  }
}
