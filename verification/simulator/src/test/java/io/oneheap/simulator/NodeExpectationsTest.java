package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.MILLISECOND;
import static io.oneheap.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.LeaseExpiredException;
import io.oneheap.protocol.Limits;
import io.oneheap.simulator.cluster.Setup;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.cluster.SimulatedThread;
import io.oneheap.simulator.faults.Faults;
import io.oneheap.simulator.model.HeapLayout;
import io.oneheap.stripe.settings.ServerSettings;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What users expect of locks, leases and caches when something fails under load. */
class NodeExpectationsTest extends Story {
  @Test
  void aNodeKeepsItsLeaseWhenAPauseEndsASuspensionEarly() {
    Faults.Fault suspension = sim.faults.suspend(a);
    sim.faults.pause(a).heal();
    sim.world.runFor(10 * SECOND);

    suspension.heal();
    sim.world.runFor(5 * SECOND);

    assertThat(a.hasLease()).isTrue();
    assertThat(a.incarnation()).isZero();
  }

  @Test
  void afterAFailoverHoldersKeepTheirLocksAndEveryWaiterIsServed() {
    begin(Setup.PLAIN.withGroups(1000));
    List<HeapLayout.Group> held = sim.layout.groups.subList(0, 500);
    List<HeapLayout.Group> cached = sim.layout.groups.subList(500, 1000);
    SimulatedNode c = join("c");
    List<SimulatedThread> holders =
        held.stream().map(group -> a.thread().lock(group.lock()).write(group.field())).toList();
    holders.forEach(this::succeeds);
    cached.stream()
        .map(group -> b.thread().increment(group.field()))
        .toList()
        .forEach(this::succeeds);
    held.forEach(group -> c.thread().increment(group.field()));
    aWhile();

    failOver();
    cached.forEach(group -> c.thread().increment(group.field()));
    sim.world.runFor(SECOND);
    assertThat(c.threads).filteredOn(thread -> !thread.isIdle()).hasSize(held.size());
    for (int i = 0; i < held.size(); i++) {
      holders.get(i).unlock(held.get(i).lock());
    }

    holders.forEach(this::succeeds);
    c.threads.forEach(this::succeeds);
    sim.layout.groups.forEach(
        group -> sees(holders.get(0).readLocked(group.field()), group.field(), 2));
  }

  @Test
  void aNodeThatSeldomGetsTheCpuKeepsItsLease() {
    var holder = ran(a.thread().lock(one.lock()).write(one.field()));
    for (int round = 0; round < 10; round++) {
      Faults.Fault starved = sim.faults.pause(a);
      sim.world.runFor(1500 * MILLISECOND);
      starved.heal();
      sim.world.runFor(2 * MILLISECOND);
    }

    succeeds(holder.unlock(one.lock()));
    assertThat(a.incarnation()).isZero();
  }

  @Test
  void aHolderFrozenPastItsLeaseLosesItsWritesIsToldSoAndRejoins() {
    var holder = ran(a.thread().lock(one.lock()).write(one.field()).write(one.detail()));
    Faults.Fault frozen = sim.faults.pause(a);
    succeeds(b.thread().increment(one.field()));
    frozen.heal();

    fails(holder.unlock(one.lock()), LeaseExpiredException.class);
    sees(holder.read(one.detail()), one.detail(), 0);
    sees(holder.increment(one.field()).readLocked(one.field()), one.field(), 2);
  }

  @Test
  void withAcknowledgementsLostAndAFailoverEachIncrementAndTakeHappensOnce() {
    int takes = 5;
    succeeds(b.thread().lock(one.lock()).splice(one.list(), 0, 0, 2 * takes).unlock(one.lock()));
    succeeds(a.thread().lock(one.lock()).read(one.list()).read(one.field()).unlock(one.lock()));
    holdMessagesTo(a);
    for (int i = 0; i < 2 * takes; i++) {
      if (i == takes) { // The first half are saved, and the rest die with the active.
        cutActiveFromMirrors();
      }
      var taker = a.thread().lock(one.lock()).write(one.field());
      waits(taker.splice(one.list(), 0, 1, 0).unlock(one.lock()));
    }
    failOver();

    a.threads.forEach(this::succeeds);
    heapHas(one.field(), 2 * takes);
    heapHas(one.list(), 1 + 2 * takes);
  }

  @Test
  void afterALinkIsCutAcrossAnUpdateALockedReadSeesIt() {
    var reader = ran(a.thread().read(one.detail()));
    Faults.Fault cut = sim.faults.cutOff(a);
    succeeds(b.thread().increment(one.detail()));
    waitsFor(one, reader.readLocked(one.detail()));
    cut.heal();

    sees(reader, one.detail(), 1);
  }

  @Test
  void afterALinkIsCutAcrossAnUpdateUnlockedReadsAreStaleForALeaseAtMost() {
    var reader = ran(a.thread().read(one.detail()));
    Faults.Fault cut = sim.faults.cutOff(a);
    succeeds(b.thread().increment(one.detail()));
    sees(reader.read(one.detail()), one.detail(), 0);
    sim.world.runFor(ServerSettings.LEASE_NANOS);
    waits(reader.read(one.detail()));
    cut.heal();

    sees(reader, one.detail(), 1);
  }

  @Test
  void whenTheActiveDiesUnderAThousandNodesReconnectsRefetchesAndLogsStayBounded() {
    int count = 1000;
    List<SimulatedThread> readers =
        IntStream.range(0, count)
            .mapToObj(i -> sim.node("n" + i).thread().read(one.detail()).read(two.detail()))
            .toList();
    readers.forEach(this::succeeds);
    Map<String, Long> before = sim.trace.counts();

    failOver();
    sim.world.runFor(2 * SECOND);

    assertThat(since(before, "checkIn")).isEqualTo(sim.nodes.size());
    assertThat(since(before, "fetch")).isZero();
    assertThat(since(before, "server logs")).isLessThan(10);
    // Three dials to join, and then only the dead server's, ever further apart.
    assertThat(sim.nodes).allMatch(node -> node.hasLease() && node.dials() <= 3 + 20);
    readers.forEach(reader -> reader.read(one.detail()));
    readers.forEach(this::succeeds);
    assertThat(since(before, "kept")).isEqualTo(count);
    assertThat(since(before, "fetch")).isZero();
    assertThat(since(before, "copy")).isZero();
  }

  @Test
  void aSlowNodeThatCachesAHotObjectSlowsNobodyAndIsSentOneMessage() {
    long aloneNanos = timeIncrements();
    succeeds(b.thread().read(one.detail()));
    Map<String, Long> before = sim.trace.counts();
    Faults.Fault slow = holdMessagesTo(b);

    assertThat(timeIncrements()).isLessThan(aloneNanos * 5 / 4);
    slow.heal();
    aWhile();
    assertThat(since(before, "invalidate")).isEqualTo(1);
    assertThat(since(before, "copy")).isZero();
    assertThat(b.incarnation()).isZero();
  }

  @Test
  void batchesBeyondTheWindowWaitForRoomAndComeThroughAFailover() {
    begin(Setup.PLAIN.withReplica(Setup.replica(1 << 20, 1L << 30)));
    succeeds(a.thread().increment(one.detail()));
    long before = sim.trace.count("batch");
    cutActiveFromMirrors();
    for (int i = 0; i < 6; i++) {
      var writer = a.thread().lock(one.lock()).write(one.detail());
      waits(writer.pad(one.detail(), Limits.WINDOW_BYTES / 4).unlock(one.lock()));
    }
    assertThat(sim.trace.count("batch") - before).isEqualTo(4);
    failOver();

    a.threads.forEach(this::succeeds);
    heapHas(one.detail(), 7);
  }

  private long timeIncrements() {
    long startNanos = sim.world.nowNanos();
    SimulatedThread writer = a.thread();
    for (int i = 0; i < 500; i++) {
      writer.increment(one.detail());
    }
    succeeds(writer);
    return sim.world.nowNanos() - startNanos;
  }

  private long since(Map<String, Long> before, String what) {
    return sim.trace.count(what) - before.getOrDefault(what, 0L);
  }
}
