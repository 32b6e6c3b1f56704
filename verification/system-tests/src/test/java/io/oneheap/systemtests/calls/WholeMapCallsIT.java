package io.oneheap.systemtests.calls;

import static org.assertj.core.api.Assertions.assertThat;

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
