package io.oneheap.systemtests.garbage;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.BatchRefusedException;
import io.oneheap.CollectedException;
import io.oneheap.Heap;
import io.oneheap.cluster.Await;
import io.oneheap.cluster.LocalServer;
import io.oneheap.junit.TestNode;
import io.oneheap.protocol.operator.ServerStatus;
import io.oneheap.systemtests.harness.Homes;
import io.oneheap.systemtests.harness.TestCluster;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class GarbageIT {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final int ENTRIES = 20_000;

  @RegisterExtension final TestCluster cluster = new TestCluster();

  /** Its node is away during the other tests, so that they all wait out one grace. */
  @RegisterExtension static final TestCluster STRIPED = Homes.cluster();

  private static TestNode absentee;

  /** What a node's program keeps between tasks. */
  private static @Nullable Parcel kept;

  private static @Nullable Iterator<Parcel> iterator;

  private static @Nullable Keepsakes keepsakes;

  static final class Parcel {
    String label;
    @Nullable Parcel next;
    final long[] weights = {1, 2, 3};
    final Map<String, Parcel> contents = new ConcurrentHashMap<>();

    Parcel(String label) {
      this.label = label;
    }

    synchronized void link(Parcel to) {
      next = to;
    }
  }

  static final class State {
    static final State OPEN = new State("open");
    final String name;

    State(String name) {
      this.name = name;
    }
  }

  static final class Item {
    final long[] weights = new long[16];
  }

  @BeforeAll
  static void leaveARingAcrossStripesToANodeThatIsAway() {
    Homes.build(STRIPED);
    TestNode maker = STRIPED.node();
    absentee = STRIPED.node();
    maker.run(
        heap -> {
          List<Parcel> ring = Homes.onEach(heap, "ring", () -> new Parcel("ring"));
          for (int i = 0; i < ring.size(); i++) {
            ring.get(i).link(ring.get((i + 1) % ring.size()));
          }
        });
    absentee.run(heap -> kept = Homes.on(heap, 1, "ring", () -> new Parcel("another")));
    absentee.run(heap -> Homes.on(heap, 0, "state", () -> new AtomicReference<>(State.OPEN)));
    absentee.process().freeze();
    maker.run(heap -> Homes.remove(heap, "ring"));
    maker.run(heap -> Homes.on(heap, 0, "state", AtomicReference::new).set(null));
    maker.process().stop();
  }

  @Test
  @Order(Order.DEFAULT + 1)
  void aRingAcrossStripesIsFreed_andNoStripeStoresItForANodeThatWasAway() {
    for (LocalServer server : STRIPED.actives()) {
      assertThat(Await.within(PATIENCE, () -> server.awaitStatus().counters().freedObjects() >= 3))
          .as("a parcel, its weights and its map: %s", server.status())
          .isTrue();
    }
    absentee.process().thaw();
    assertThat(
            Await.within(
                PATIENCE, () -> STRIPED.sum(status -> status.contents().nodes()) == Homes.STRIPES))
        .isTrue();

    absentee.run(
        heap -> {
          Parcel lost = requireNonNull(kept);
          for (Parcel holder : Homes.onEach(heap, "holder", () -> new Parcel("holder"))) {
            assertThatThrownBy(() -> holder.link(lost))
                .isInstanceOf(BatchRefusedException.class)
                .hasMessageContaining("collected");
            assertThat(holder.next).isNull();
          }
          assertThatThrownBy(() -> lost.label.length()).isInstanceOf(CollectedException.class);
          // The program has lost nothing of a static constant, though its stored copy is gone.
          AtomicReference<State> state = Homes.on(heap, 0, "state", AtomicReference::new);
          state.set(State.OPEN);
          assertThat(state.get()).isSameAs(State.OPEN);
        });
  }

  @Test
  void whatANodeKeepsSurvivesCollectionAndFailoverButNotTheEndOfItsLease() {
    TestNode maker = cluster.node();
    TestNode keeper = cluster.node();
    TestNode sleeper = cluster.node();
    maker.run(
        heap -> {
          heap.root("kept", () -> parcel("kept"));
          heap.root("lost", () -> parcel("lost"));
          heap.root("keepsakes", Keepsakes::make);
          heap.root("list", () -> new ArrayList<>(List.of(parcel("listed"))));
        });
    keeper.run(
        heap -> {
          kept = heap.root("kept", () -> parcel("another"));
          List<Parcel> list = heap.root("list", ArrayList::new);
          iterator = list.iterator();
        });
    sleeper.run(heap -> kept = heap.root("lost", () -> parcel("another")));
    sleeper.run(heap -> keepsakes = new Keepsakes(heap, heap.root("keepsakes", Keepsakes::make)));
    maker.run(
        heap -> {
          heap.removeRoot("keepsakes");
          assertThat(heap.removeRoot("kept") && heap.removeRoot("lost")).isTrue();
          assertThat(heap.removeRoot("kept")).isFalse();
          List<Parcel> list = heap.root("list", ArrayList::new);
          synchronized (list) {
            list.clear();
          }
        });
    maker.process().stop();
    sleeper.process().freeze();
    keeper.run(heap -> System.gc());
    awaitActive(status -> status.counters().freedObjects() > 0);
    cluster.servers().active().kill();
    awaitActive(status -> status.counters().garbageCycles() > 0);
    sleeper.process().thaw();

    keeper.run(
        heap -> {
          shelf(heap).put("kept", requireNonNull(kept));
          shelf(heap).put("listed", requireNonNull(iterator).next());
        });
    awaitActive(status -> status.contents().nodes() == 2);
    sleeper.run(
        heap -> {
          shelf(heap).forEach((name, parcel) -> assertIntact(parcel, name));
          assertThat(shelf(heap)).hasSize(2);
          Parcel lost = requireNonNull(kept);
          assertThatThrownBy(() -> lost.label.length()).isInstanceOf(CollectedException.class);
          assertThatThrownBy(() -> shelf(heap).put("lost", lost))
              .isInstanceOf(BatchRefusedException.class)
              .hasMessageContaining("collected");
          requireNonNull(keepsakes)
              .assertNoUseIsSilentlyWrong(heap.root("anything", ConcurrentHashMap::new));
        });
  }

  @Test
  void aRemovedRootWithALargeMapIsFreedThoughIdleNodesHadCachedIt() {
    TestNode writer = cluster.node("-XX:-UseSerialGC", "-XX:+UseG1GC");
    TestNode reader = cluster.node();
    writer.run(
        heap -> {
          Map<Integer, Item> items = new HashMap<>();
          for (int key = 0; key < ENTRIES; key++) {
            items.put(key, new Item());
          }
          items(heap).putAll(items);
        });
    reader.run(heap -> assertThat(items(heap).get(7)).isNotNull());
    assertThat(cluster.objects()).isGreaterThan(3L * ENTRIES);

    writer.run(heap -> heap.removeRoot("items"));

    for (LocalServer server : cluster.servers().servers()) {
      assertThat(Await.within(PATIENCE, () -> server.awaitStatus().contents().objects() < 10))
          .as("%s", server.status())
          .isTrue();
    }
    reader.run(heap -> assertThat(items(heap)).isEmpty());
    assertThat(writer.<Long>call(heap -> fullPausesOfG1())).isZero();
  }

  @Test
  void aNodeWhosePeriodicCollectionsWouldBeFullOnesStartsNone() {
    TestNode node =
        cluster.node("-XX:-UseSerialGC", "-XX:+UseG1GC", "-XX:-G1PeriodicGCInvokesConcurrent");
    node.run(heap -> heap.root("pages", () -> new byte[200][50_000]));
    node.run(heap -> heap.removeRoot("pages"));

    assertThat(Await.within(PATIENCE, () -> cluster.objects() < 10)).isTrue();
    assertThat(node.<Long>call(heap -> fullPausesOfG1())).isBetween(1L, 20L);
  }

  private static long fullPausesOfG1() {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
        .filter(collector -> collector.getName().equals("G1 Old Generation"))
        .findFirst()
        .orElseThrow()
        .getCollectionCount();
  }

  private static Parcel parcel(String label) {
    Parcel parcel = new Parcel(label);
    parcel.contents.put("inner", new Parcel("inside " + label));
    return parcel;
  }

  private static void assertIntact(Parcel parcel, String label) {
    assertThat(parcel.label).isEqualTo(label);
    assertThat(parcel.weights[2]).isEqualTo(3);
    assertThat(requireNonNull(parcel.contents.get("inner")).label).isEqualTo("inside " + label);
  }

  private static Map<String, Parcel> shelf(Heap heap) {
    return heap.root("shelf", ConcurrentHashMap::new);
  }

  private static Map<Integer, Item> items(Heap heap) {
    return heap.root("items", ConcurrentHashMap::new);
  }

  private ServerStatus activeStatus() {
    return cluster.servers().active().awaitStatus();
  }

  private void awaitActive(Predicate<ServerStatus> condition) {
    assertThat(Await.within(PATIENCE, () -> condition.test(activeStatus())))
        .as("%s", activeStatus())
        .isTrue();
  }
}
