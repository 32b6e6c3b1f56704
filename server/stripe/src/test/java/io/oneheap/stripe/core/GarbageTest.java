package io.oneheap.stripe.core;

import static io.oneheap.stripe.core.Edits.bucket;
import static io.oneheap.stripe.core.Edits.edits;
import static io.oneheap.stripe.core.Edits.id;
import static io.oneheap.stripe.core.Edits.ref;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.operator.Request;
import io.oneheap.replication.base.ReplicaSettings;
import io.oneheap.stripe.memory.MemoryServer;
import io.oneheap.stripe.settings.GarbageSettings;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The root refers to a parent, which refers to a map, whose one bucket refers to a value. */
class GarbageTest {
  private static final int ROOT = 1;
  private static final int PARENT = (int) Ids.WELL_KNOWN_SERIALS;
  private static final int MAP = PARENT + 1;
  private static final int VALUE = PARENT + 2;
  private static final int WHOLE = 5;
  private static final int ONLY_THE_ROOT = 1;

  /** So slow that a story can stop a cycle between any two steps. */
  private static final GarbageSettings STEPWISE = new GarbageSettings(1, 20_000_000, 0, 0, 0);

  private static final int GRACE_MILLIS = 10_000;

  /** Enough ticks for a rest and a whole cycle. */
  private static final int CYCLE_TICKS = 40;

  private TestStripe stripe;
  private TestNode node;

  GarbageTest() {
    start(1);
  }

  @Test
  void whatARootReachesStaysAndTheRestGoesOnEveryServerThoughItIsACycle() {
    start(3);
    node.save(edits().set(id(VALUE), ref(PARENT)));
    assertThat(objectsAfterCycles()).isEqualTo(WHOLE);

    unlink();
    assertThat(objectsAfterCycles()).isEqualTo(ONLY_THE_ROOT);
    for (MemoryServer server : stripe.servers) {
      assertThat(server.core.status().counters().freedObjects()).isEqualTo(WHOLE - ONLY_THE_ROOT);
    }
  }

  @Test
  void aWellKnownMapIsARootWithoutExisting() {
    node.save(edits().set(bucket(2), ref(3), "name", ref(PARENT)).set(id(ROOT), "nothing"));
    assertThat(objectsAfterCycles()).isEqualTo(WHOLE + 1);

    node.save(edits().empty(bucket(2)));
    assertThat(objectsAfterCycles()).isEqualTo(ONLY_THE_ROOT);
  }

  @Test
  void aBucketThatNamesNoMapIsARoot() {
    node.save(edits().set(bucket(2), "no map", ref(PARENT)).set(id(ROOT), "nothing"));
    assertThat(objectsAfterCycles()).isEqualTo(WHOLE + 1);
  }

  @Test
  void whatANodeHoldsStaysAndTheNodeHearsThatNoRootReachesIt() {
    node.held.add(id(MAP));
    objectsAfterCycles();
    assertThat(node.unreachable).isEmpty();

    unlink();
    assertThat(objectsAfterCycles()).isEqualTo(WHOLE - 1);
    assertThat(node.unreachable).containsExactly(id(MAP));
  }

  @Test
  void aNodeThatDoesNotReportHoldsUpTheCycleUntilItExpires() {
    TestNode silent = stripe.node();
    silent.withholdsReport = true;
    unlink();
    stripe.pass(2L * TestStripe.LEASE_MILLIS);
    assertThat(stripe.status().counters().garbageCycles()).isZero();

    silent.frozen = true;
    stripe.pass(TestStripe.LEASE_MILLIS);
    assertThat(objectsAfterCycles()).isEqualTo(ONLY_THE_ROOT);
  }

  @Test
  void nothingGoesWhileAnExpiredNodeMayStillComeBack() {
    startWithGrace(3);
    long objects = stripe.status().contents().objects();
    TestNode paused = stripe.node();
    paused.withholdsReport = true;
    paused.frozen = true;
    unlink();
    stripe.pass(TestStripe.LEASE_MILLIS + GRACE_MILLIS - 500);
    assertThat(stripe.status().contents().nodes()).isOne();
    assertThat(stripe.status().contents().objects()).isEqualTo(objects);

    stripe.pass(500);
    assertThat(objectsAfterCycles()).isEqualTo(ONLY_THE_ROOT);
  }

  @Test
  void aNodeThatRejoinsWithinTheGraceKeepsWhatItHeld() {
    expireAHolder(3);
    stripe.pass(GRACE_MILLIS - 1000);
    assertRejoinsInTime();
  }

  @Test
  void whatALiveNodeLetsGoOfIsFreedAfterOneGraceThoughNodesKeepDying() {
    startWithGrace(1);
    node.save(edits().set(id(VALUE), "x".repeat(2 << 20)));
    node.held.add(id(VALUE));
    stripe.node().frozen = true;
    node.withholdsReport = true;
    unlink();
    stripe.pass(TestStripe.LEASE_MILLIS + 50);
    node.withholdsReport = false;
    for (int ticks = 0; node.unreachable.length == 0; ticks++) {
      assertThat(ticks).isLessThan(1000);
      passTicks(1);
    }
    node.held.clear();

    for (int death = 0; death < 3; death++) {
      assertThat(stripe.status().contents().objects()).isEqualTo(WHOLE);
      TestNode dying = stripe.node();
      stripe.pass(500);
      dying.frozen = true;
      stripe.pass(GRACE_MILLIS / 3);
    }
    assertThat(stripe.status().contents().objects()).isEqualTo(ONLY_THE_ROOT);
  }

  @Test
  void newNodesThatKeepDyingBeforeTheyCanReportDoNotStopCollection() {
    expireAHolder(1);
    for (int death = 0; death < 4; death++) {
      TestNode dying = stripe.node();
      dying.frozen = true;
      stripe.pass(GRACE_MILLIS / 2);
    }
    assertThat(stripe.status().contents().objects()).isEqualTo(ONLY_THE_ROOT);
  }

  @Test
  void theGraceStandsStillWhileNobodyCanRejoin() {
    expireAHolder(1); // With mirrors, the stall would end the view.
    stripe.holdDisks();
    stripe.pass(2 * GRACE_MILLIS);
    stripe.releaseDisks();
    stripe.pass(GRACE_MILLIS / 2);
    assertRejoinsInTime();
  }

  @Test
  void aNewViewGivesWhatIsLeftOfTheGrace() {
    expireAHolder(3);
    stripe.pass(GRACE_MILLIS / 2);
    failOver();
    stripe.pass(GRACE_MILLIS / 4);
    assertRejoinsInTime();
  }

  @Test
  void failoversInQuickSuccessionDoNotStopCollection() {
    expireAHolder(3);
    for (int i = 0; i < 6; i++) {
      failOver();
      stripe.pass(GRACE_MILLIS / 4);
    }
    assertThat(stripe.status().contents().objects()).isEqualTo(ONLY_THE_ROOT);
  }

  @Test
  void norDoFailoversAndDeathsTogether() {
    expireAHolder(3);
    for (int i = 0; i < 4; i++) {
      failOverAsANodeDies();
    }
    assertThat(stripe.status().contents().objects()).isEqualTo(ONLY_THE_ROOT);
  }

  @Test
  void norDoTheyIfANodeRejoinsAtEachFailover() {
    expireAHolder(3);
    for (int i = 0; i < 8; i++) {
      stripe.node().frozen = true;
      stripe.failOver();
      TestNode rejoined = stripe.stranger();
      rejoined.highestStamp = 1;
      rejoined.checkIn(s -> {});
      node.checkIn(s -> {});
      stripe.pass(TestStripe.LEASE_MILLIS + GRACE_MILLIS / 10);
    }
    assertThat(stripe.status().contents().objects()).isEqualTo(ONLY_THE_ROOT);
  }

  @Test
  void whileDoubtsStandAMomentIsLostOnlyIfItReachesOne() {
    startWithGrace(1);
    node.save(edits().create(2, "before"));
    long moment = node.through;
    node.save(edits().set(id(2), "after"));
    stripe.node().frozen = true;
    unlink();
    stripe.pass(TestStripe.LEASE_MILLIS + GRACE_MILLIS / 2);
    node.heard();

    node.say(s -> s.fetchAt(1, moment, new long[] {id(2)}));
    assertThat(node.heard()).anyMatch(line -> line.contains("before"));
    node.say(s -> s.fetchAt(1, moment, new long[] {id(ROOT)}));
    node.hears("lost 1");
  }

  @Test
  void aResumedCycleLeavesWhatWasUnlinkedSince() {
    startWithGrace(3);
    node.save(edits().create(VALUE + 1, "doubted at once"));
    stripe.node().frozen = true;
    node.withholdsReport = true;
    stripe.pass(TestStripe.LEASE_MILLIS + 50);
    node.withholdsReport = false;
    stripe.pass(GRACE_MILLIS / 2);
    unlink();

    failOverAsANodeDies();
    stripe.pass(GRACE_MILLIS / 4);
    assertThat(stripe.status().contents().objects()).isEqualTo(WHOLE);
    assertRejoinsInTime();
  }

  @Test
  void aNodeThatRejoinsAndExpiresAgainAcrossAFailoverHasAWholeNewGrace() {
    expireAHolder(3);
    stripe.pass(GRACE_MILLIS / 2);
    TestNode brief = stripe.stranger();
    brief.highestStamp = node.highestStamp;
    brief.withholdsReport = true;
    brief.checkIn(s -> {});
    brief.frozen = true;

    failOver();
    stripe.pass(TestStripe.LEASE_MILLIS + GRACE_MILLIS - 1000);
    assertRejoinsInTime();
  }

  /** The node that rejoins may have passed a doubted object on to that member. */
  @Test
  void soHasAMemberThatIsServedBesideARejoinedNodeAndExpiresUnreported() {
    expireAHolder(3);
    TestNode served = stripe.node();
    stripe.pass(GRACE_MILLIS / 2);
    served.withholdsReport = true;
    stripe.failOver();
    TestNode rejoined = stripe.stranger();
    rejoined.highestStamp = 1;
    rejoined.checkIn(s -> {});
    node.checkIn(s -> {});
    node.heard();
    served.checkIn(s -> {});
    served.frozen = true;

    stripe.pass(TestStripe.LEASE_MILLIS + GRACE_MILLIS - 1000);
    assertRejoinsInTime();
  }

  @Test
  void aFailoverAloneStartsNoGrace() {
    startWithGrace(3);
    failOver();
    unlink();
    assertThat(objectsAfterCycles()).isEqualTo(ONLY_THE_ROOT);
  }

  @Test
  void whatAnOpenMomentCanReadStays() {
    node.say(s -> s.openMoment(1));
    node.hears("opened 1");
    unlink();
    assertThat(objectsAfterCycles()).isEqualTo(WHOLE);

    node.say(s -> s.closeMoment(1));
    assertThat(objectsAfterCycles()).isEqualTo(ONLY_THE_ROOT);
  }

  @Test
  void whatARecentMomentCanReadStays() {
    start(1, new GarbageSettings(1, 20_000_000, 0, 0, GarbageSettings.DEFAULTS.momentNanos()));
    stripe.pass(7_000);
    long moment = node.through;
    unlink();
    for (int reads = 0; reads < 3; reads++) {
      stripe.pass(4_900);
      assertThat(stripe.status().contents().objects()).isEqualTo(WHOLE);
      node.say(s -> s.fetchAt(1, moment, new long[] {id(ROOT)}));
    }

    stripe.pass(12_000);
    assertThat(objectsAfterCycles()).isEqualTo(ONLY_THE_ROOT);
    node.heard();
    node.say(s -> s.fetchAt(1, moment, new long[] {id(ROOT)}));
    node.hears("lost 1");
  }

  @Test
  void aBatchThatStoresOrChangesWhatIsGoneOrNeverWasIsRefused() {
    unlink();
    objectsAfterCycles();
    node.heard();

    node.publish(edits().set(id(ROOT), ref(PARENT)));
    node.publish(edits().set(id(VALUE), "changed"));
    node.publish(edits().set(bucket(1), ref(MAP), "key", "value"));
    node.publish(edits().create(VALUE + 1, ref(VALUE + 2)));
    node.hears(
        "refused 3 COLLECTED", "refused 4 COLLECTED", "refused 5 COLLECTED", "refused 6 COLLECTED");
  }

  @Test
  void aFullStoreRecoversOnceDataIsUnlinked() {
    stripe = new TestStripe(1, 4000, ReplicaSettings.DEFAULTS);
    node = stripe.node();
    node.save(edits().create(ROOT, ref(PARENT)).create(PARENT, "x".repeat(4000)));
    node.publish(edits().create(2, "more"));
    node.hears("refused 2 STORE_FULL");

    node.save(edits().set(id(ROOT), false));
    stripe.pass(1000);
    node.heard();
    node.save(edits().create(2, "more"));
  }

  @Test
  void theEndOfAReportToACycleThatAPurgeGaveUpCountsForNothing() {
    node.held.add(id(MAP));
    node.withholdsReport = true;
    unlink();
    passTicks(CYCLE_TICKS);
    long givenUp = node.cycle;
    new TestOperator(stripe, stripe.active()).ask(Request.collect(true));
    passTicks(CYCLE_TICKS);
    assertThat(node.cycle).isGreaterThan(givenUp);

    node.say(s -> s.holds(givenUp, new long[0], false));
    passTicks(CYCLE_TICKS);
    assertThat(stripe.status().contents().objects()).isEqualTo(WHOLE);
    node.withholdsReport = false;
    assertThat(objectsAfterCycles()).isEqualTo(WHOLE - 1);
  }

  @Test
  void aReportThatNobodyAskedForEndsTheConnection() {
    node.say(s -> s.holds(0, new long[] {id(PARENT)}, false));
    node.publish(edits().set(id(ROOT), "unheard"));
    node.hearsNothing();
  }

  @Test
  void anUnreportedRelinkAtAnyPointKeepsTheWholeGraphOrIsRefused() {
    atEveryPoint(1, this::relink);
  }

  @Test
  void soDoesOneThatWaitsInTheLogWhileTheCycleGoesOn() {
    atEveryPoint(
        1,
        () -> {
          stripe.holdDisks();
          relink();
          passTicks(CYCLE_TICKS);
          stripe.releaseDisks();
        });
  }

  @Test
  void soDoesOneAfterAFailoverAtAnyPoint() {
    atEveryPoint(
        3,
        () -> {
          stripe.failOver();
          node.checkIn(s -> {});
          relink();
        });
  }

  @Test
  void whatIsSentAtAnyPointCanBeRelinkedLaterInTheCycle() {
    atEveryPoint(
        1,
        () -> {
          stripe.holdDisks();
          node.fetch(id(PARENT), 0);
          boolean given = !node.heard().contains("copy #" + PARENT + " []");
          node.held.add(id(PARENT));
          stripe.releaseDisks();
          passTicks(CYCLE_TICKS);
          assertThat(stripe.status().contents().objects() == WHOLE || !given).isTrue();
          relink();
        });
  }

  private void atEveryPoint(int servers, Runnable relinking) {
    Set<Boolean> outcomes = new HashSet<>();
    for (int ticks = 0; ticks < CYCLE_TICKS; ticks++) {
      start(servers);
      unlink();
      passTicks(ticks);
      relinking.run();
      List<String> heard = node.heard();
      boolean saved = heard.contains("saved 3");
      assertThat(saved || heard.contains("refused 3 COLLECTED")).as("%s", heard).isTrue();
      assertThat(objectsAfterCycles())
          .as("at tick %d", ticks)
          .isEqualTo(saved ? WHOLE : ONLY_THE_ROOT);
      outcomes.add(saved);
    }
    assertThat(outcomes).containsExactlyInAnyOrder(true, false);
  }

  /** Leaves the graph unlinked, and held only by a node that has just expired. */
  private void expireAHolder(int servers) {
    startWithGrace(servers);
    TestNode paused = stripe.node();
    paused.frozen = true;
    unlink();
    stripe.pass(TestStripe.LEASE_MILLIS + 50);
    assertThat(stripe.status().contents().nodes()).isOne();
  }

  private void assertRejoinsInTime() {
    TestNode rejoined = stripe.stranger();
    rejoined.highestStamp = node.highestStamp;
    rejoined.held.add(id(PARENT));
    rejoined.checkIn(s -> {});
    stripe.pass(2 * GRACE_MILLIS);
    assertThat(objectsAfterCycles()).isEqualTo(WHOLE);
  }

  /** The node has reported to no cycle of the new view. */
  private void failOverAsANodeDies() {
    stripe.node().frozen = true;
    failOver();
    stripe.pass(TestStripe.LEASE_MILLIS + GRACE_MILLIS / 10);
  }

  private void failOver() {
    stripe.failOver();
    node.checkIn(s -> {});
    node.heard();
  }

  private void start(int servers) {
    start(servers, STEPWISE);
  }

  private void startWithGrace(int servers) {
    start(servers, new GarbageSettings(1, 20_000_000, 0, GRACE_MILLIS * 1_000_000L, 0));
  }

  private void start(int servers, GarbageSettings settings) {
    stripe = new TestStripe(servers, 1L << 30, ReplicaSettings.DEFAULTS, settings);
    node = stripe.node();
    node.save(
        edits()
            .create(ROOT, ref(PARENT))
            .create(PARENT, ref(MAP))
            .create(MAP)
            .create(VALUE, "value")
            .set(bucket(1), ref(MAP), "key", ref(VALUE)));
  }

  private void unlink() {
    node.save(edits().set(id(ROOT), "nothing"));
  }

  private void relink() {
    node.publish(edits().set(id(ROOT), ref(PARENT)));
  }

  private void passTicks(int ticks) {
    stripe.pass(ticks * ServerCore.TICK_NANOS / 1_000_000);
  }

  /** One cycle may be under way, so only the second is sure to start after now. */
  private long objectsAfterCycles() {
    long wanted = stripe.status().counters().garbageCycles() + 2;
    for (int ticks = 0; stripe.status().counters().garbageCycles() < wanted; ticks++) {
      assertThat(ticks).as("ticks until two cycles end").isLessThan(1000);
      passTicks(1);
    }
    return stripe.status().contents().objects();
  }
}
