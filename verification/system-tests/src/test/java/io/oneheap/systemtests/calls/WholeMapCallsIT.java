package io.oneheap.systemtests.calls;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Heap;
import io.oneheap.cluster.Await;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Each batch moves a concurrent collection's only entry, while another node counts and copies. */
class WholeMapCallsIT {
  @RegisterExtension
  static final TestCluster CLUSTER = new TestCluster(spec -> spec.withStripes(3).withSize(1));

  private static final int MOVES = 400;

  static class Token {
    final Map<Integer, String> holders = new ConcurrentHashMap<>(Map.of(0, "token"));
    final Set<Integer> places = ConcurrentHashMap.newKeySet();
    int at;

    Token() {
      places.add(0);
    }

    void pass() {
      holders.put(at + 1, holders.remove(at));
      places.remove(at);
      places.add(++at);
    }
  }

  @Test
  void noCallShowsHalfOfABatch() {
    TestNode mover = CLUSTER.node();
    TestNode reader = CLUSTER.node();
    reader.run(heap -> heap.root("token", Token::new).holders.size());
    var moving =
        mover.start(
            heap -> {
              Token token = heap.root("token", Token::new);
              for (int move = 0; move < MOVES; move++) {
                heap.atomically(List.of(token), token::pass);
              }
            });
    reader.run(
        heap -> {
          Token token = heap.root("token", Token::new);
          while (token.at < MOVES) {
            assertThat(token.holders.size()).isOne();
            assertThat(token.holders.isEmpty()).isFalse();
            assertThat(token.places.size()).isOne();
            assertThat(token.holders.keySet().toArray()).hasSize(1);
            assertThat(token.holders.entrySet().toArray(Object[]::new)).hasSize(1);
            assertThat(new ArrayList<>(token.holders.values())).hasSize(1);
          }
        });
    moving.get();
  }

  static class Orders {
    final Map<Integer, String> byNumber = new ConcurrentHashMap<>();
    final int[] visits = new int[1];
    int count;

    /** Visits go on changing what it has read, which fixes its moment before the last order. */
    synchronized void add() {
      String order = "after visit " + visits[0];
      assertThat(byNumber.size()).isEqualTo(count);
      assertThat(byNumber.keySet().toArray()).hasSize(count);
      byNumber.put(count++, order);
    }
  }

  @Test
  void aCountAndAWalkShowWhatTheLocksLastHolderAdded() {
    TestNode node = CLUSTER.node();
    var visiting =
        node.start(
            heap -> {
              Orders orders = heap.root("orders", Orders::new);
              while (!heap.root("closed", AtomicBoolean::new).get()) {
                synchronized (orders.visits) {
                  orders.visits[0]++;
                }
              }
            });
    try {
      IntStream.range(0, 3)
          .mapToObj(thread -> node.start(WholeMapCallsIT::order))
          .toList()
          .forEach(Pending::get);
    } finally {
      node.run(heap -> heap.root("closed", AtomicBoolean::new).set(true));
      visiting.get();
    }
  }

  private static void order(Heap heap) {
    Orders orders = heap.root("orders", Orders::new);
    for (int i = 0; i < 40; i++) {
      heap.atomically(List.of(orders), orders::add);
    }
  }

  record Seat(int number) {}

  private static Map<Seat, Integer> sold;

  @Test
  void theCheckOfStoredKeysDoesNotHoldAMissUpForAnotherStripe() {
    TestNode node = CLUSTER.node();
    node.run(
        heap -> {
          sold = heap.root("sold", () -> new ConcurrentHashMap<>());
          sold.put(new Seat(0), 0);
        });
    CLUSTER.actives().get(2).kill();
    try {
      List<Pending<Void>> misses =
          IntStream.rangeClosed(1, 24)
              .mapToObj(i -> node.start(heap -> assertThat(sold.get(new Seat(i))).isNull()))
              .toList();
      // Only the first two misses need no check. About 16 keys are on the other stripes.
      assertThat(
              Await.within(
                  Duration.ofSeconds(20),
                  () -> misses.stream().filter(Pending::isDone).count() > 4))
          .isTrue();
      misses.stream().filter(Pending::isDone).forEach(Pending::get);
    } finally {
      CLUSTER.servers().startAll();
      CLUSTER.servers().awaitServing();
    }
  }
}
