package io.oneheap.stripe.core;

import static io.oneheap.protocol.Mode.WRITE;
import static io.oneheap.protocol.Want.NO_COPY;
import static io.oneheap.stripe.core.Edits.edits;
import static io.oneheap.stripe.core.Edits.id;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Limits;
import io.oneheap.protocol.Premises;
import io.oneheap.protocol.Want;
import io.oneheap.protocol.message.ToStripe;
import io.oneheap.replication.base.ReplicaSettings;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class BatchesTest {
  private final TestStripe stripe =
      new TestStripe(1, 100_000, ReplicaSettings.DEFAULTS.withSnapshotAfterBytes(10_000));
  private final TestNode a = stripe.node();
  private final TestNode b = stripe.node();

  @Test
  void aBatchIsNeitherAcknowledgedNorShownUntilItIsSaved() {
    stripe.holdDisks();
    a.publish(edits().create(1, "x"));
    b.fetch(id(1), NO_COPY);
    a.hearsNothing();
    b.hears("copy #1 []");

    stripe.releaseDisks();
    b.fetch(id(1), NO_COPY);
    a.hears("saved 1");
    b.hears("invalidate #1", "copy #1 [x]");
  }

  @Test
  void aFullStoreRefusesGrowthAndWhatDependsOnItButNothingElse() {
    a.save(edits().create(1, "x".repeat(100_000)));
    a.say(s -> s.batch(2, 1, Premises.NONE, edits().create(2).build()));
    a.say(s -> s.batch(3, 1, TestNode.after(2), edits().set(id(1), "dependent").build()));
    a.hears("refused 2 STORE_FULL", "refused 3 DEPENDS_ON_REFUSED");
    assertThat(stripe.status().warnings()).anyMatch(warning -> warning.contains("store is full"));

    a.say(s -> s.batch(4, 1, Premises.NONE, edits().set(id(1), "small").build()));
    a.say(s -> s.batch(5, 1, TestNode.after(4), edits().create(2).build()));
    a.hears("saved 4", "saved 5");
  }

  @Test
  void batchesThatAreNotYetSavedCountTowardsAFullStore() {
    stripe.holdDisks();
    a.publish(edits().create(1, "x".repeat(100_000)));
    b.publish(edits().create(2, "x".repeat(100_000)));

    stripe.releaseDisks();
    a.hears("saved 1");
    b.hears("refused 1 STORE_FULL");
  }

  @Test
  void aRefusalTakesOnlyTheBatchesThatNameItAndIsNotToldAgainOnceConfirmed() {
    a.save(edits().create(1, "x"));
    a.publish(edits().prepend(1, Limits.OBJECT_SLOTS));
    a.hears("refused 2 OBJECT_TOO_LARGE");

    a.say(s -> s.batch(3, 0, TestNode.after(1), edits().create(2).build()));
    a.say(s -> s.batch(4, 1, TestNode.after(2), edits().create(3).build()));
    a.hears("saved 3", "refused 4 DEPENDS_ON_REFUSED");

    a.checkIn(s -> s.batch(5, 3, TestNode.after(4), edits().create(3).build()));
    a.hears("refused 4 DEPENDS_ON_REFUSED", "refused 5 DEPENDS_ON_REFUSED", "welcome 5");
  }

  @Test
  void aSnapshotKeepsObjectsResultsExpiriesStampsAndTokens() {
    a.take(1, WRITE);
    long tokenBefore = a.token(1);
    a.save(edits().create(1, "kept"));
    a.publish(edits().prepend(1, Limits.OBJECT_SLOTS));
    b.save(edits().create(2));
    for (int i = 0; i < 20; i++) {
      b.save(edits().set(id(2), Integer.toString(i).repeat(5_000)));
      stripe.pass(100);
    }
    b.say(ToStripe::leave);
    assertThat(stripe.active().directory.list().keySet()).anyMatch(f -> f.contains("snapshot"));
    a.heard();
    b.heard();
    stripe.failOver();

    a.checkIn(s -> {});
    a.acquire(1, WRITE, new Want(id(1), NO_COPY));
    a.hears("refused 2 OBJECT_TOO_LARGE", "welcome 2", "copy #1 [kept]", "grant #1 WRITE");
    assertThat(a.token(1)).isGreaterThan(tokenBefore);
    a.save(edits().set(id(1), "later"));
    assertThat(a.highestStamp).isGreaterThan(b.highestStamp);
    b.checkIn(s -> {});
    b.hears("expired 21");
  }

  @Test
  void aNodeThatOverrunsItsWindowIsDisconnected() {
    stripe.holdDisks();
    a.publish(edits().create(1, "x".repeat(Limits.WINDOW_BYTES - 100)));
    a.publish(edits().create(2, "x".repeat(Limits.WINDOW_BYTES)));
    assertThat(a.pipe.isClosed()).isFalse();

    a.publish(edits().create(3));
    assertThat(a.pipe.isClosed()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "large-batch-stalls-stripe: a record is applied in one step",
      withExceptions = AssertionError.class)
  void aSmallBatchDoesNotWaitForAllOfAHugeOne() {
    TestStripe lone = new TestStripe(1);
    TestNode loader = lone.node();
    TestNode other = lone.node();
    Edits huge = edits();
    for (int serial = 1; serial <= 200_000; serial++) {
      huge.create(serial);
    }
    lone.holdDisks();
    loader.publish(huge);
    other.publish(edits().create(200_001));

    while (lone.status().contents().objects() == 0) {
      lone.active().runDisk();
      lone.active().core.flush();
    }

    assertThat(lone.status().contents().objects())
        .as("objects made in one pass")
        .isLessThan(100_000);
  }
}
