package io.oneheap.systemtests.shipping;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Heap;
import io.oneheap.HeapException;
import io.oneheap.cluster.Await;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Nodes rush for one train with bodies that list two locks, schedule, write a map and sometimes
 * throw, while the active and then the lock's holder are killed.
 */
class HoldRushIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster();

  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final int THREADS = 4;

  // On each node.
  private static final Set<String> HELD = ConcurrentHashMap.newKeySet();
  private static final Set<String> REFUSED = ConcurrentHashMap.newKeySet();
  private static volatile boolean isOver;

  static final class Train {
    final List<String> held = new ArrayList<>();
    final List<String> expired = new ArrayList<>();
    final Map<String, Basket> baskets = new ConcurrentHashMap<>();
  }

  static final class Basket {
    int tickets;
  }

  /** A lock's place in the order is its id's, so there are baskets on both sides of the train. */
  record Line(Basket first, Train train, List<Basket> others) {
    static Line of(Heap heap) {
      Basket first = heap.root("first", Basket::new);
      Train train = heap.root("train", Train::new);
      List<Basket> others = new ArrayList<>();
      for (int i = 0; i < 8; i++) {
        others.add(heap.root("basket " + i, Basket::new));
      }
      return new Line(first, train, others);
    }
  }

  record Expire(Train train, String reference) implements Runnable {
    @Override
    public void run() {
      synchronized (train) {
        train.expired.add(reference);
      }
    }
  }

  @Test
  void eachHoldIsWholeOrAbsent() {
    List<TestNode> nodes = new ArrayList<>(cluster.nodes(4));
    nodes.get(0).run(Line::of);
    List<List<Pending<Void>>> rushes = new ArrayList<>();
    for (TestNode node : nodes) {
      List<Pending<Void>> threads = new ArrayList<>();
      for (int thread = 0; thread < THREADS; thread++) {
        String name = node.process().pid() + "/" + thread + "/";
        threads.add(node.start(heap -> rush(heap, name)));
      }
      rushes.add(threads);
    }

    awaitShipping(nodes);
    cluster.servers().active().kill();
    awaitShipping(nodes);
    cluster.servers().startAll();
    int holder = 0;
    for (int i = 1; i < nodes.size(); i++) {
      holder = callsServed(nodes.get(i)) > callsServed(nodes.get(holder)) ? i : holder;
    }
    Set<String> held = new HashSet<>(nodes.get(holder).<Set<String>>call(heap -> Set.copyOf(HELD)));
    rushes.remove(holder);
    nodes.remove(holder).process().kill();
    awaitShipping(nodes);
    nodes.forEach(node -> node.run(heap -> isOver = true));
    rushes.forEach(threads -> threads.forEach(Pending::get));

    Set<String> refused = new HashSet<>();
    for (TestNode node : nodes) {
      held.addAll(node.<Set<String>>call(heap -> Set.copyOf(HELD)));
      refused.addAll(node.<Set<String>>call(heap -> Set.copyOf(REFUSED)));
    }
    nodes.get(0).run(heap -> audit(heap, held, refused));
  }

  private static long callsServed(TestNode node) {
    return node.call(heap -> heap.statistics().callsServed());
  }

  private static void awaitShipping(List<TestNode> nodes) {
    ToLongFunction<TestNode> shipped =
        node -> node.call(heap -> heap.statistics().sectionsShipped());
    long enough = nodes.stream().mapToLong(shipped).sum() + 200;
    assertThat(Await.within(PATIENCE, () -> nodes.stream().mapToLong(shipped).sum() >= enough))
        .isTrue();
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private static void rush(Heap heap, String name) {
    Line line = Line.of(heap);
    Train train = line.train;
    ScheduledExecutorService later = heap.executor("rush");
    for (int number = 0; !isOver; number++) {
      String reference = name + number;
      int draw = ThreadLocalRandom.current().nextInt(line.others.size() + 1);
      Basket basket = draw == 0 ? line.first : line.others.get(draw - 1);
      boolean throwsUp = number % 5 == 0;
      int delayMillis = number % 2 == 0 ? 10 : 3500;
      try {
        heap.atomically(
            List.of(basket, train),
            () -> {
              train.held.add(reference);
              train.baskets.put(reference, basket);
              basket.tickets++;
              later.schedule(new Expire(train, reference), delayMillis, MILLISECONDS);
              if (throwsUp) {
                throw new IllegalStateException("sold out");
              }
            });
        HELD.add(reference);
      } catch (HeapException inDoubt) {
        // The audit allows either outcome.
      } catch (IllegalStateException soldOut) {
        REFUSED.add(reference);
      }
    }
  }

  private static void audit(Heap heap, Set<String> held, Set<String> refused) {
    Line line = Line.of(heap);
    Train train = line.train;
    Await.within(PATIENCE, () -> heap.snapshot(() -> train.expired.size() >= train.held.size()));
    heap.snapshot(
        () -> {
          Set<String> stored = new HashSet<>(train.held);
          assertThat(stored)
              .hasSameSizeAs(train.held)
              .isEqualTo(Set.copyOf(train.baskets.keySet()));
          assertThat(stored.containsAll(held)).isTrue();
          assertThat(refused).isNotEmpty().noneMatch(stored::contains);
          assertThat(new HashSet<>(train.expired)).hasSameSizeAs(train.expired).isEqualTo(stored);
          int tickets = line.others.stream().mapToInt(basket -> basket.tickets).sum();
          return assertThat(line.first.tickets + tickets).isEqualTo(stored.size());
        });
  }
}
