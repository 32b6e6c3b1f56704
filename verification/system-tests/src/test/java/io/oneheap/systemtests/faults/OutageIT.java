package io.oneheap.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.HeapException;
import io.oneheap.HeapUnavailableException;
import io.oneheap.OutcomeUnknownException;
import io.oneheap.cluster.Await;
import io.oneheap.cluster.LocalServer;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class OutageIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  private static final Duration TIMEOUT = Duration.ofSeconds(4);

  /** Each node's own, found while the heap still served. */
  private static Tally watched;

  @Test
  void withTwoServersGoneCallsStallThenThrowAndServiceReturnsUnaided() {
    TestNode node = cluster.node("-Doneheap.timeout=" + TIMEOUT.toSeconds() + "s");
    node.run(heap -> (watched = Tally.of(heap, "watched")).add(1));
    Holder holder = Holder.enter(node, "in flight");

    // The active stays, with all the data, and must still refuse.
    long beganNanos = System.nanoTime();
    cluster.servers().mirrors().forEach(LocalServer::kill);
    Pending<Void> unlockedReads =
        node.start(heap -> Await.within(Duration.ofMinutes(1), () -> watched.count != 1));
    assertThatThrownBy(holder::leave).isInstanceOf(OutcomeUnknownException.class);
    assertThat(Duration.ofNanos(System.nanoTime() - beganNanos)).isGreaterThan(TIMEOUT);
    assertThatThrownBy(unlockedReads::get).isInstanceOf(HeapUnavailableException.class);
    assertThatThrownBy(() -> node.run(heap -> watched.add(1)))
        .isInstanceOf(HeapUnavailableException.class);

    cluster.servers().startAll();
    cluster.servers().awaitServing();
    assertThat(Await.within(Duration.ofMinutes(1), () -> serves(node))).isTrue();
    assertThat(node.<Long>call(heap -> watched.add(1))).isEqualTo(2);
    long decided = node.call(heap -> Tally.of(heap, "in flight").read());
    assertThat(decided).isIn(0L, 100L);
    assertThat(cluster.node().<Long>call(heap -> Tally.of(heap, "in flight").read()))
        .isEqualTo(decided);
  }

  @Test
  void aThreadThatWasInsideAMonitorAsItWasSharedLeavesItInAnOutage() {
    TestNode node = cluster.node("-Doneheap.timeout=1s");
    Pending<Void> inside =
        node.start(
            heap -> {
              Tally tally = new Tally();
              synchronized (tally) {
                watched = tally;
                Cue.give("inside");
                Cue.await("may leave");
              }
            });
    Cue.awaitFrom(node, inside, "inside");
    node.run(heap -> heap.root("shared meanwhile", () -> watched));

    cluster.servers().servers().forEach(LocalServer::kill);
    assertThat(Await.within(Duration.ofMinutes(1), () -> !readsUnlocked(node))).isTrue();
    node.run(heap -> Cue.give("may leave"));
    assertThatThrownBy(inside::get).isInstanceOf(HeapUnavailableException.class);
  }

  private static boolean readsUnlocked(TestNode node) {
    try {
      return node.call(heap -> watched.count == 0);
    } catch (HeapUnavailableException lapsed) {
      return false;
    }
  }

  @Test
  void aNodeShutsDownThoughNoServerAnswersAndABatchIsUnsaved() {
    TestNode node = cluster.node("-Doneheap.timeout=60min");
    Holder.enter(node, "unsaved");
    cluster.servers().servers().forEach(LocalServer::freeze);
    node.run(heap -> Cue.give("unsaved may leave"));

    node.process().stop(); // Throws if it has to kill.
    assertThat(node.process().isRunning()).isFalse();
  }

  private static boolean serves(TestNode node) {
    try {
      node.run(heap -> watched.read());
      return true;
    } catch (HeapException stillRefusing) {
      return false;
    }
  }
}
