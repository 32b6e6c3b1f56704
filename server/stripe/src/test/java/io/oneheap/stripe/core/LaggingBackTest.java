package io.oneheap.stripe.core;

import static io.oneheap.protocol.Mode.NONE;
import static io.oneheap.protocol.Mode.WRITE;
import static io.oneheap.protocol.Want.NO_COPY;
import static io.oneheap.stripe.core.Edits.bucket;
import static io.oneheap.stripe.core.Edits.edits;
import static io.oneheap.stripe.core.Edits.id;
import static io.oneheap.stripe.core.Edits.ref;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Part;
import io.oneheap.protocol.Want;
import io.oneheap.protocol.operator.Request;
import io.oneheap.replication.base.ReplicaSettings;
import io.oneheap.stripe.memory.MemoryServer;
import io.oneheap.stripe.pipeline.Pipeline;
import io.oneheap.stripe.settings.GarbageSettings;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What nodes hear from an active whose back stands still while its front goes on. */
class LaggingBackTest {
  private static final int MORTAL = (int) Ids.WELL_KNOWN_SERIALS;

  private TestStripe stripe = new TestStripe(3);
  private TestNode a = stripe.node();
  private TestNode b = stripe.node();

  private void stopBack() {
    stripe.active().core.pipeline().runWith(() -> {}, () -> {});
  }

  private void resumeBack() {
    Pipeline pipeline = stripe.active().core.pipeline();
    pipeline.runWith(pipeline::catchUp, () -> {});
    pipeline.catchUp();
    stripe.settle();
  }

  private void start(TestStripe next) {
    stripe = next;
    a = stripe.node();
    b = stripe.node();
  }

  private void startOneOfTwoStripes() {
    start(
        new TestHeap(2, 3, 1 << 30, ReplicaSettings.DEFAULTS, GarbageSettings.DEFAULTS).stripe(0));
  }

  @Test
  void aLockPassesOnAtTheFrontAndItsHolderSeesEveryEarlierSave() {
    a.save(edits().create(1, "old"));
    a.take(1, WRITE);
    b.fetch(id(1), NO_COPY);
    b.hears("copy #1 [old]");
    stopBack();

    stripe.holdDisks();
    a.publish(edits().set(id(1), "new"));
    a.giveBack(1, NONE);
    b.acquire(1, WRITE, new Want(id(1), a.highestStamp));
    stripe.releaseDisks();
    assertThat(stripe.status().counters().grants()).isEqualTo(2);
    b.hearsNothing();

    resumeBack();
    b.hears("invalidate #1", "copy #1 [new]", "grant #1 WRITE");
    assertThat(b.lockStamp).isEqualTo(a.highestStamp);
  }

  @Test
  void aReaderSeesAllOfABatchOrNoneAndHearsOfNoStampAheadOfItsInvalidations() {
    a.save(edits().create(1, "old").create(2, "old"));
    long before = a.highestStamp;
    stopBack();
    b.fetch(id(1), NO_COPY);
    a.publish(edits().set(id(1), "new").set(id(2), "new"));

    for (int frames = b.frames, left = 10; b.frames == frames && left > 0; left--) {
      stripe.active().core.pipeline().step();
      stripe.settle();
    }
    b.hears("copy #1 [old]");
    assertThat(b.through).isEqualTo(before);

    b.fetch(id(2), NO_COPY);
    resumeBack();
    b.hears("invalidate #1", "copy #2 [new]");
  }

  @Test
  void commonWorkDoesNotWaitForTheBack() {
    stopBack();
    a.publish(edits().create(1).create(2, new Object[300]).set(bucket(1), ref(1), "key", ref(2)));
    a.publish(edits().prepend(2, 3));
    b.say(s -> s.guess(bucket(1)));
    b.fetch(id(1), NO_COPY);
    b.say(s -> s.scan(1, id(1), 0, 10));
    b.say(s -> s.fetchAt(1, 1, new long[] {id(1)}));
    b.say(s -> s.drop(new long[] {id(1)}));
    b.say(s -> s.watch(id(1), 0));
    b.say(s -> s.renew(1));
    b.say(s -> s.ping());
    stripe.pass(20);

    assertThat(stripe.status().contents().objects()).isZero();
    b.hearsNothing();
    resumeBack();
    a.hears("saved 1", "saved 2");
    assertThat(b.heard()).contains("copy #1 []", "changed #1", "pong", "grant #2 WRITE");
  }

  @Test
  void whatSlowSectionsSendDoesNotWaitForTheBack() {
    a.take(1, WRITE);
    stopBack();
    a.publish(edits().create(1));
    long logged = stripe.status().log().lastPosition();
    b.say(s -> s.keepLocks(new long[] {id(1)}));
    b.say(s -> s.whoHolds(id(1)));
    a.say(s -> s.holdDescribed(id(1), b.incarnation, "by a thread"));

    assertThat(stripe.status().contents().objects()).isZero();
    resumeBack();
    a.hears("saved 1", "describe #1");
    b.hears("#1 held []", "#1 held [by a thread]");
    assertThat(stripe.status().log().lastPosition()).isGreaterThan(logged);
  }

  @Test
  void theRecordOfASlowSectionsReadsIsAppliedWithNoDrain() {
    stripe.holdDisks();
    a.publish(edits().create(1));
    b.say(s -> s.keepLocks(new long[] {id(1)}));
    stopBack();
    stripe.releaseDisks();

    assertThat(stripe.status().contents().objects()).isZero();
    resumeBack();
    a.hears("saved 1");
  }

  @Test
  void aPartHoldsUpItsLockThoughTheBackHasYetToPrepareIt() {
    startOneOfTwoStripes();
    a.save(edits().create(1, "old"));
    stopBack();
    TestAttempt attempt = new TestAttempt(a, stripe.stranger());
    attempt.locks = List.of(id(1));
    attempt.send(0, edits().set(id(1), "new"));
    b.acquire(1, WRITE);
    a.hearsNothing();
    resumeBack();
    b.hearsNothing();

    stopBack();
    attempt.tell(0, Part.ABORTED);
    b.hearsNothing();
    resumeBack();
    b.hears("grant #1 WRITE");
  }

  @Test
  void aPartThatTheBackRefusesHoldsUpNothingMore() {
    startOneOfTwoStripes();
    b.save(edits().create(2));
    stopBack();
    TestAttempt attempt = new TestAttempt(a, stripe.stranger());
    attempt.locks = List.of(id(1));
    attempt.send(0, edits().set(id(MORTAL), "never made"));
    b.acquire(1, WRITE);

    resumeBack();

    a.hears("refused 1 COLLECTED");
    b.hears("grant #1 WRITE");
  }

  @Test
  void aGuessFollowsAnEntrysLatestValueAlsoAfterAFailover() {
    a.save(edits().create(1).create(2).create(3).set(bucket(1), ref(1), "key", ref(2)));
    a.save(edits().set(bucket(1), ref(1), "key", ref(3)));
    stopBack();
    b.say(s -> s.guess(bucket(1)));
    assertThat(stripe.status().counters().grants()).isOne();
    resumeBack();
    b.hears("copy #3 []", "grant #3 WRITE");

    stripe.failOver();
    a.checkIn(s -> {});
    b.checkIn(s -> {});
    b.heard();
    b.say(s -> s.guess(bucket(1)));
    b.hears("copy #3 []", "grant #3 WRITE");
  }

  @Test
  void whatTheBackSendsAtAnyStepOfACycleOutlivesThatCycle() {
    int sent = 0;
    for (int ticks = 0; ticks < 30; ticks++) {
      var stepwise = new GarbageSettings(1, 20_000_000, 0, 0, 0);
      start(new TestStripe(1, 1L << 30, ReplicaSettings.DEFAULTS, stepwise));
      a.save(edits().create(MORTAL, "unlinked"));
      stripe.pass(5L * ticks);
      long cycles = stripe.status().counters().garbageCycles();
      stopBack();
      b.fetch(id(MORTAL), NO_COPY);
      while (stripe.status().counters().garbageCycles() == cycles) {
        stripe.pass(5);
        if (b.heard().contains("copy #" + MORTAL + " [unlinked]")) {
          b.held.add(id(MORTAL));
          sent++;
        }
      }
      resumeBack();
      assertThat(stripe.status().contents().objects()).isEqualTo(b.held.size());
    }
    assertThat(sent).isBetween(5, 29);
  }

  @Test
  void batchesThatTheBackHasYetToApplyCountTowardTheCapacity() {
    start(new TestStripe(1, 1 << 20, ReplicaSettings.DEFAULTS));
    stopBack();
    for (int serial = 1; serial <= 1000; serial++) {
      a.publish(edits().create(serial, "x".repeat(2000)));
    }
    resumeBack();

    assertThat(a.heard()).contains("refused 1000 STORE_FULL");
    assertThat(stripe.status().contents().storeBytes()).isBetween(1L << 20, 1_060_000L);
  }

  @Test
  void aSwitchoverWaitsUntilTheBackHasAppliedAndToldAllThatIsSaved() {
    MemoryServer old = stripe.active();
    TestOperator operator = new TestOperator(stripe, old);
    stopBack();
    a.publish(edits().create(1));
    a.hearsNothing();

    operator.ask(Request.switchOver(-1));

    a.hears("saved 1");
    assertThat(old.core.status().contents().objects()).isOne();
  }

  @Test
  void anActiveThatLosesItsMirrorsTellsOfWhatIsSavedBeforeItsLinksClose() {
    MemoryServer old = stripe.active();
    stopBack();
    a.publish(edits().create(1));
    stripe.servers.stream().filter(each -> each != old).forEach(MemoryServer::kill);
    while (old.core.status().isActive()) {
      a.publish(edits().set(id(1), "never saved"));
      stripe.pass(5);
    }

    a.hears("saved 1");
    assertThat(a.pipe.isClosed()).isTrue();
  }

  @Test
  void aViewThatTheReplicaEndsAlsoEndsWithAnEmptyQueue() {
    MemoryServer old = stripe.active();
    stopBack();
    a.publish(edits().create(1));

    old.core.close();

    assertThat(old.core.status().contents().objects()).isOne();
  }
}
