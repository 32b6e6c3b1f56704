package io.oneheap.stripe.core;

import static io.oneheap.stripe.core.Edits.edits;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.message.ActiveClock;
import io.oneheap.replication.base.ReplicaSettings;
import io.oneheap.stripe.commit.Eras;
import io.oneheap.stripe.memory.MemoryServer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The servers' dates stand still here, unless a test sets them. */
class ElapsedTimeTest {
  private static final Duration HOUR = Duration.ofHours(1);

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void theTimeForWhichAllServersWereStoppedCounts(int size) {
    TestStripe stripe =
        new TestStripe(size, 1L << 30, ReplicaSettings.DEFAULTS.withSnapshotAfterBytes(1000));
    TestNode node = stripe.node();
    stripe.pass(100);
    node.save(edits().create(1, "enough for a snapshot".repeat(100)));
    stripe.pass(100);
    node.frozen = true;
    ActiveClock before = node.welcomeClock;

    List.copyOf(stripe.servers).forEach(server -> stripe.restart(server, server.directory));
    stripe.tick(HOUR.toNanos());

    assertHoursSince(before, stripe, 1);
  }

  @Test
  void theTimeOutlastsARebootOfEachMachineInTurn() {
    TestStripe stripe = new TestStripe(3);
    ActiveClock before = clockOf(stripe);

    for (MemoryServer server : List.copyOf(stripe.servers)) {
      stripe.tick(HOUR.toNanos());
      stripe.reboot(server);
      stripe.awaitServing();
      stripe.pass(100);
    }

    assertHoursSince(before, stripe, 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void anyOneMachineThatStaysUpKeepsIt(int spared) {
    TestStripe stripe = new TestStripe(3);
    ActiveClock before = clockOf(stripe);
    stripe.tick(HOUR.toNanos());

    stripe.restart(stripe.servers.get(spared), stripe.servers.get(spared).directory);
    stripe.reboot(stripe.servers.get((spared + 1) % 3));
    stripe.reboot(stripe.servers.get((spared + 2) % 3));

    assertHoursSince(before, stripe, 1);
  }

  @Test
  void aRebootOfAllAtOnceStartsAnotherTimeline() {
    TestStripe stripe = new TestStripe(3);
    ActiveClock before = clockOf(stripe);

    List.copyOf(stripe.servers).forEach(stripe::reboot);

    assertThat(clockOf(stripe).timeline()).isNotEqualTo(before.timeline());
  }

  /** The date of the active was wrong by so many hours, until the reboot. */
  @ParameterizedTest
  @ValueSource(longs = {-1, 1})
  void afterThatTwoServersDatesOutvoteTheLastActives(long error) {
    TestStripe stripe = new TestStripe(3);
    int wrong = stripe.active().settings.self();
    setDates(stripe, 100, wrong, error);
    ActiveClock then = clockOf(stripe);

    List.copyOf(stripe.servers).forEach(stripe::reboot);
    setDates(stripe, 105, wrong, 0);

    assertHoursSince(then, stripe, 5);
  }

  @Test
  void aMirrorThatHasGoneAgainStillVotes() {
    TestStripe stripe = new TestStripe(3);
    int wrong = stripe.active().settings.self();
    setDates(stripe, 100, wrong, -1);
    ActiveClock then = clockOf(stripe);

    List.copyOf(stripe.servers).forEach(stripe::reboot);
    setDates(stripe, 105, wrong, 0);
    stripe.awaitServing();
    stripe.pass(100);
    int next = (wrong + 1) % 3;
    stripe.servers.get(next == stripe.active().settings.self() ? (next + 1) % 3 : next).kill();
    stripe.pass(1000);

    assertHoursBetween(then, stripe.node().welcomeClock, 5);
  }

  @Test
  void twoMirrorsThatBootWithTheSameWrongDateDecideNothing() {
    TestStripe stripe = new TestStripe(3);
    setDates(stripe, 100, 0, 0);
    ActiveClock then = clockOf(stripe);

    List.copyOf(stripe.servers).forEach(stripe::reboot);
    stripe.awaitServing();
    setDates(stripe, 0, stripe.active().settings.self(), 105);
    stripe.pass(100);

    assertThat(clockOf(stripe).timeline()).isNotEqualTo(then.timeline());
  }

  private static void setDates(TestStripe stripe, long hours, int odd, long hoursAhead) {
    Arrays.fill(stripe.wallMillis, 1000 * Eras.EARLIEST + hours * HOUR.toMillis());
    stripe.wallMillis[odd] += hoursAhead * HOUR.toMillis();
  }

  private static void assertHoursSince(ActiveClock before, TestStripe stripe, long hours) {
    assertHoursBetween(before, clockOf(stripe), hours);
  }

  private static void assertHoursBetween(ActiveClock before, ActiveClock now, long hours) {
    assertThat(now.timeline()).isEqualTo(before.timeline());
    assertThat(Duration.ofMillis(now.elapsedMillis() - before.elapsedMillis()).toMinutes())
        .isEqualTo(60 * hours);
  }

  private static ActiveClock clockOf(TestStripe stripe) {
    stripe.awaitServing();
    TestNode node = stripe.stranger();
    node.checkIn(nothing -> {});
    stripe.pass(100);
    node.frozen = true;
    return node.welcomeClock;
  }
}
