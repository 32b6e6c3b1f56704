package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Mode;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.cluster.SimulatedThread;
import io.oneheap.simulator.model.HeapLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What it costs when locks and changes move between nodes, counted in messages. */
class MovingLockScenariosTest extends Story {
  private Map<String, Long> before = Map.of();

  @Test
  void oneTurnServesEveryThreadThatWaits() {
    var holder = ran(a.thread().lock(one.lock()));
    List<SimulatedThread> waiters =
        Stream.generate(() -> b.thread().increment(one.field())).limit(100).toList();
    aWhile();
    var rival = waits(join("c").thread().increment(one.field()));
    startCounting();
    holder.unlock(one.lock());

    waiters.forEach(this::succeeds);
    sees(rival, one.field(), 100);
    assertThat(counted("grant")).isEqualTo(2);
  }

  @Test
  void twoHundredNodesShareOneLockFairlyAndNoneWaitsMoreThanARound() {
    List<SimulatedNode> nodes = IntStream.range(0, 200).mapToObj(i -> sim.node("n" + i)).toList();
    nodes.forEach(node -> ran(node.thread().read(one.field())));
    var holder = ran(a.thread().lock(one.lock()));
    LongSummaryStatistics grantsAwaited = new LongSummaryStatistics();
    List<SimulatedThread> threads = new ArrayList<>();
    int rounds = 3;
    for (SimulatedNode node : nodes) {
      for (int i = 0; i < 4; i++) {
        SimulatedThread thread = node.thread();
        long[] askedAt = {0};
        for (int round = 0; round < rounds; round++) {
          thread.then(() -> askedAt[0] = sim.trace.count("grant"));
          if (i == 0) {
            thread.readLocked(one.field());
          } else {
            thread.increment(one.field());
          }
          thread.then(() -> grantsAwaited.accept(sim.trace.count("grant") - askedAt[0]));
        }
        threads.add(thread);
      }
    }
    aWhile();
    startCounting();
    holder.unlock(one.lock());
    threads.forEach(this::succeeds);

    // A reader's turn and its node's writers' can be two grants.
    assertThat(grantsAwaited.getMax()).isLessThanOrEqualTo(2L * nodes.size() + 2);
    assertThat(counted("grant")).isLessThanOrEqualTo(2L * nodes.size() * rounds);
    assertThat(counted("recall")).isLessThanOrEqualTo(counted("grant"));
    // A save may outdate the copy that goes ahead of an early grant, but that must stay rare.
    assertThat(counted("invalidate"))
        .isLessThanOrEqualTo(counted("grant") + counted("grantIsNear") / 6 + nodes.size());
    assertThat(counted("fetch")).isZero();
    heapHas(one.field(), 3 * nodes.size() * rounds);
  }

  @Test
  void aLockThatWasOnlyVisitedIsHomeAgainWithItsChangesBeforeAThreadAsks() {
    var resident = settle(a, two);
    startCounting();
    succeeds(b.thread().increment(two.field()));
    aWhile();
    assertThat(counted("recall")).isEqualTo(1);
    assertThat(counted("patch")).isEqualTo(1);

    startCounting();
    sees(resident.lock(two.lock()).read(two.field()).unlock(two.lock()), two.field(), 4);
    assertThat(counted("acquire") + counted("fetch")).isZero();
  }

  @Test
  void aLockThatMovesHouseGoesBackOnlyOnce() {
    settle(a, one);
    startCounting();
    IntStream.range(0, 10).forEach(each -> use(b, one));

    assertThat(counted("acquire")).isEqualTo(2);
  }

  @Test
  void aLockThatKeepsMovingNeedsNoRecallAndStaysOnceItStops() {
    List<SimulatedNode> nodes = List.of(a, b, join("c"));
    IntStream.range(0, 6).forEach(each -> use(nodes.get(each % 3), one));
    startCounting();
    IntStream.range(0, 9).forEach(each -> use(nodes.get(each % 3), one));
    assertThat(counted("recall")).isZero();

    startCounting();
    IntStream.range(0, 10).forEach(each -> use(a, one));
    assertThat(counted("acquire")).isEqualTo(2);
  }

  @Test
  void aLenderDoesNotComeBetweenReaders() {
    settle(a, one);
    var first = ran(b.thread().lock(one.lock()));
    var second = waits(join("c").thread().lock(one.lock(), Mode.READ));
    succeeds(first.unlock(one.lock()), second);

    succeeds(b.thread().readLocked(one.field()), second.unlock(one.lock()));
  }

  @Test
  void aLoanThatAFailoverForgetsCostsTheLenderOnlyARequest() {
    var resident = settle(a, one);
    var visitor = ran(b.thread().lock(one.lock()).write(one.field()));
    failOver();
    succeeds(visitor.unlock(one.lock()));

    sees(resident.readLocked(one.field()), one.field(), 4);
  }

  @Test
  void aPatchDoesNotRepeatTheNodesOwnSplice() {
    var writer = ran(a.thread().lock(two.lock()).write(two.list()));
    succeeds(b.thread().read(two.field()).read(two.list()));
    var rival =
        waits(b.thread().lock(two.lock()).write(two.list()).saveInPlace().unlock(two.lock()));
    // It asks for the lock again while its copy still lacks its own batch.
    var follower = waits(a.thread().increment(two.list()));
    startCounting();
    succeeds(writer.unlock(two.lock()), rival);

    sees(follower, two.list(), 2);
    assertThat(counted("patch")).isEqualTo(2);
    assertThat(counted("copy")).isZero();
  }

  @Test
  void aSteadyReaderIsPushedChangesOnlyForAsLongAsItReads() {
    var reader = b.thread();
    for (int change = 1; change <= 100; change++) {
      if (change == 21) {
        startCounting();
      }
      use(a, one);
      sees(reader.read(one.field()), one.field(), change);
    }
    assertThat(counted("fetch")).isLessThanOrEqualTo(2);

    IntStream.range(0, 64).forEach(each -> use(a, one));
    startCounting();
    use(a, one);
    assertThat(counted("invalidate") + counted("copy")).isZero();
  }

  @Test
  void anObjectThatChangesFarMoreOftenThanItIsReadIsNotPushed() {
    var writer = ran(a.thread().read(one.field()));
    IntStream.range(0, 1000).forEach(each -> writer.increment(one.field()));
    var reader = b.thread();
    startCounting();
    int reads = 0;
    for (; !writer.isIdle(); reads++) {
      succeeds(reader.read(one.field()).sleep(100 * MILLISECOND));
    }

    assertThat(reads).isGreaterThan(3);
    assertThat(counted("copy") + counted("patch")).isLessThanOrEqualTo(reads);
  }

  /** Makes a node the lock's home, with three writes. */
  private SimulatedThread settle(SimulatedNode node, HeapLayout.Group group) {
    IntStream.range(0, 3).forEach(each -> use(node, group));
    return node.thread();
  }

  private void use(SimulatedNode node, HeapLayout.Group group) {
    succeeds(node.thread().increment(group.field()));
    aWhile();
  }

  private void startCounting() {
    before = sim.trace.counts();
  }

  private long counted(String message) {
    return sim.trace.count(message) - before.getOrDefault(message, 0L);
  }
}
