package io.oneheap.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.simulator.trace.Promise;
import org.junit.jupiter.api.Test;

/** Switches off one safeguard at a time, and sees that the random runs or a script catch it. */
class SabotageTest {
  /** Far more than any cut needs, since every change to the cores deals the seeds afresh. */
  private static final int SEEDS = 1000;

  @Test
  void withoutDeduplicationABatchIsAppliedTwice() throws Exception {
    assertBreaks(
        Promise.APPLIED_ONCE,
        new Sabotage.Cut("stripe.commit.BatchLogger", "batch", "hasLogged", false),
        // The server's own checks would otherwise stop it before the simulator's could.
        new Sabotage.Cut("stripe.commit.BatchLogger", "accept", "logging", Sabotage.NOTHING),
        new Sabotage.Cut("stripe.locks.LockTable", "giveBack", "hasLogged", true),
        new Sabotage.Cut("stripe.commit.SavedState", "advance", "check", Sabotage.NOTHING));
  }

  @Test
  void withoutFencingAnExpiredSectionOverwritesTheNextHolder() throws Exception {
    assertBreaks(
        Promise.ONE_WRITER,
        new Sabotage.Cut("node.section.SectionChecks", "throwIfFailed", "hasExpiredSince", false));
  }

  @Test
  void withoutTheLeaseCheckACutOffNodeServesStaleData() throws Exception {
    assertBreaks(
        Promise.NO_STALE_SERVICE,
        new Sabotage.Cut("node.section.SectionChecks", "mayGoOn", "hasLeases", true));
  }

  @Test
  void withoutTheWaitForAMirrorABatchIsAcknowledgedFromOneDisk() throws Exception {
    assertBreaks(
        Promise.SAVED_ON_TWO_DISKS,
        new Sabotage.Cut("replication.role.ActiveRole", "save", "isAlone", true));
  }

  @Test
  void withoutTheWaitForMissingNodesALockIsGrantedTwice() throws Exception {
    assertBreaks(
        Promise.ONE_WRITER,
        new Sabotage.Cut("stripe.locks.LockTable", "mayGrant", "holdUp", false));
  }

  @Test
  void withoutInvalidationAnAcquirerMissesAnEarlierRelease() throws Exception {
    assertBreaks(
        Promise.ACQUIRER_SEES_EARLIER_RELEASES,
        new Sabotage.Cut(
            "node.engine.core.NodeAssembly", "invalidate", "onInvalidate", Sabotage.NOTHING));
  }

  @Test
  void withoutSkippingWhatACopyHasAPatchRepeatsASplice() throws Exception {
    Sabotage sabotage =
        new Sabotage(
            new Sabotage.Cut(
                "node.engine.cache.Copies", "onPatch", "skipThrough", new Sabotage.Argument(1)));
    assertThatThrownBy(
            () ->
                sabotage.play(
                    SafeguardScenariosTest.class,
                    "aPatchSkipsTheSpliceThatItsReceiverMadeSinceItAsked"))
        .hasMessageContaining(Promise.APPLIED_ONCE.name());
  }

  @Test
  void withoutTheLeaseCheckALockFreeReadIsStale() throws Exception {
    Sabotage sabotage =
        new Sabotage(new Sabotage.Cut("node.section.ReadView", "hasLease", "isValid", true));
    assertThatThrownBy(
            () ->
                sabotage.play(
                    SafeguardScenariosTest.class,
                    "aNodeThatWakesPastItsLeaseDoesNotRepeatALockFreeRead"))
        .hasMessageContaining("the version from before the pause");
  }

  @Test
  void withoutTheDependencyCheckARefusedBatchTakesEffectThroughTheNext() throws Exception {
    assertBreaks(
        Promise.HONEST_FAILURES,
        new Sabotage.Cut("stripe.commit.SavedState", "checkPremises", "hasRefusedAny", false));
  }

  @Test
  void withoutReclaimingAnExpiredNodeStaysInMemory() throws Exception {
    assertBreaks(
        Promise.DRAINS,
        new Sabotage.Cut("stripe.locks.LockTable", "reclaim", "add", Sabotage.NOTHING));
  }

  @Test
  void aNodeThatBreaksTheProtocolIsNotHiddenByItsReconnecting() throws Exception {
    assertBreaks(
        Promise.NO_FAILURE_WITHOUT_CAUSE,
        new Sabotage.Cut("node.engine.commit.Window", "resendAll", "forEach", Sabotage.NOTHING));
  }

  @Test
  void aCutThatMatchesNothingIsAnError() {
    assertThatThrownBy(
            () -> new Sabotage(new Sabotage.Cut("stripe.session.ActiveView", "gone", "tick", true)))
        .hasMessageContaining("The product has changed");
  }

  private static void assertBreaks(Promise promise, Sabotage.Cut... cuts) throws Exception {
    assertThat(new Sabotage(cuts).firstBreach(promise, SEEDS))
        .contains(promise.name(), "Replay: java -jar");
  }
}
