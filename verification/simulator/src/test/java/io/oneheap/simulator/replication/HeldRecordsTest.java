package io.oneheap.simulator.replication;

import static io.oneheap.simulator.world.World.MILLISECOND;
import static io.oneheap.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.simulator.world.FakeProcess.Death;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A record that the active and one mirror have in memory outlasts the loss of either. */
class HeldRecordsTest extends Story {
  @BeforeEach
  void fallQuiet() {
    stripe.maxAppendsPerTick = 0;
    world.runFor(SECOND);
  }

  @Test
  void aHeldRecordOutlastsTheActiveThoughNoMirrorHadForcedIt() {
    long view = a.replica().view();
    network.cut(a.host(), c.host());
    becomesHeld(); // Now b is ahead, and so is the one that is asked.
    int saved = saved();
    b.disk.setStuck(true);
    assertThat(becomesHeld()).isTrue();
    assertThat(saved()).isEqualTo(saved);

    a.stop(Death.POWER_LOSS);
    world.runFor(20 * MILLISECOND);
    b.disk.setStuck(false);
    await(() -> stripe.active().isPresent());

    assertThat(saved()).isEqualTo(saved + 1);
    assertThat(active().replica().intactView()).isEqualTo(view);
  }

  @Test
  void afterAPowerCutTheActiveKnowsThatAHeldRecordMayBeLost() {
    stripe.servers.forEach(server -> server.disk.setStuck(true));
    assertThat(becomesHeld()).isTrue();

    stripe.servers.forEach(server -> server.stop(Death.POWER_LOSS));
    stripe.servers.forEach(server -> server.disk.setStuck(false));
    stripe.servers.forEach(ToyServer::start);
    await(() -> stripe.active().isPresent());

    assertThat(active().replica().intactView()).isEqualTo(-1);
  }

  @Test
  void theActiveAloneHoldsNothing() {
    network.isolate(a.host());

    assertThat(becomesHeld()).isFalse();
  }

  private boolean becomesHeld() {
    long before = a.status().end();
    a.process()
        .execute(
            () -> {
              a.append(40);
              a.replica().awaitHeld();
            });
    world.runFor(20 * MILLISECOND);
    return a.replica().held() > before;
  }
}
