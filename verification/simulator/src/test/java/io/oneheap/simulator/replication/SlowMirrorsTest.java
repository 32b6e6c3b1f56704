package io.oneheap.simulator.replication;

import static io.oneheap.simulator.world.World.MILLISECOND;
import static io.oneheap.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.replication.base.ReplicaSettings;
import io.oneheap.simulator.world.FakeProcess.Death;
import org.junit.jupiter.api.Test;

/** Mirrors that copy the log in time, but apply it more slowly than the active does. */
class SlowMirrorsTest extends Story {
  /** A mirror applies 1,000 records a second then, and the load has 2,000. */
  private static final long SLOW_NANOS = MILLISECOND;

  SlowMirrorsTest() {
    super(
        new ReplicaSettings(
            SETTINGS.silenceNanos(),
            256,
            1 << 20,
            1 << 20,
            1 << 20,
            1L << 30,
            1L << 30,
            1 << 20,
            1 << 20));
    stripe.maxAppendsPerTick = 40;
  }

  @Test
  void aFailoverIsShortThoughBothMirrorsAreSlow() {
    b.recordNanos = SLOW_NANOS;
    c.recordNanos = SLOW_NANOS;
    world.runFor(10 * SECOND);
    assertThat(savedIn(10 * SECOND)).as("about all that a mirror can apply").isGreaterThan(8000);
    assertThat(b.status().troubles() + " " + c.status().troubles()).contains("too slowly");

    a.stop(Death.KILL);

    assertThat(awaitSuccessorOf(a)).isLessThan(3 * SECOND);
  }

  @Test
  void theRateComesBackOnceTheMirrorsAreQuickAgain() {
    int usual = savedIn(2 * SECOND);
    b.recordNanos = SLOW_NANOS;
    c.recordNanos = SLOW_NANOS;
    world.runFor(10 * SECOND);

    b.recordNanos = 0;
    c.recordNanos = 0;
    world.runFor(2 * SECOND);

    assertThat(savedIn(2 * SECOND)).isGreaterThan(usual * 9 / 10);
    assertThat(a.status().mirrorsInStep()).isEqualTo(2);
    assertThat(b.status().troubles()).isEmpty();
  }

  @Test
  void aMirrorWithABacklogIsNotInStepAndSlowsNoSave() {
    int usual = savedIn(10 * SECOND);
    b.recordNanos = SLOW_NANOS;

    assertThat(savedIn(10 * SECOND)).isGreaterThan(usual * 9 / 10);
    assertThat(a.status().mirrorsInStep()).isOne();
    assertThat(a.replica().handOver(index -> index == indexOf(b))).isEmpty();
    assertThat(b.status().troubles()).anyMatch(trouble -> trouble.contains("s to take over"));
  }

  @Test
  void theQuickMirrorTakesOverEvenFromAnHeirWithTheBetterLink() {
    a.replica().nameHeir(indexOf(b));
    b.recordNanos = SLOW_NANOS;
    world.runFor(15 * SECOND);
    c.process().pause();
    world.runFor(50 * MILLISECOND);
    network.cut(a.host(), c.host());
    world.runFor(50 * MILLISECOND);

    a.stop(Death.POWER_LOSS);
    c.process().resume();

    assertThat(awaitSuccessorOf(a)).isLessThan(3 * SECOND);
    assertThat(active()).isSameAs(c);
  }

  @Test
  void aMirrorWithABacklogKeepsSavesGoingWhenTheOtherFails() {
    b.recordNanos = SLOW_NANOS;
    world.runFor(15 * SECOND);

    c.stop(Death.KILL);

    for (int second = 0; second < 40; second++) {
      assertThat(savedIn(SECOND)).isGreaterThan(200);
    }
    assertThat(a.status().mirrorsInStep()).as("it has worked the backlog off").isOne();
  }

  private int savedIn(long nanos) {
    int before = saved();
    world.runFor(nanos);
    return saved() - before;
  }

  private int indexOf(ToyServer server) {
    return stripe.servers.indexOf(server);
  }
}
