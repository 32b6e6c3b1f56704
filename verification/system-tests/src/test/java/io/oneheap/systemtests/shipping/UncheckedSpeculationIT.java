package io.oneheap.systemtests.shipping;

import static io.oneheap.systemtests.shipping.SpeculationIT.speculateOn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.BatchRefusedException;
import io.oneheap.Heap;
import io.oneheap.cluster.Await;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the stripe cannot check of a speculation has no effect. */
class UncheckedSpeculationIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster();

  private static final int KEYS = 20;
  private static final int NEW_ID = 76;
  private static final CountDownLatch OVERTAKEN = new CountDownLatch(1);

  private static TestNode first;
  private static TestNode second;

  /** Keeps a copy in the second node's cache. */
  private static Key cached;

  static final class Key {
    int id;

    Key(int id) {
      this.id = id;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Key key && key.id == id;
    }

    @Override
    public int hashCode() {
      return id;
    }
  }

  static final class Registry {
    final Map<Key, String> map = new HashMap<>();
    final int[] numbers = new int[4];
    Set<Key> set = Set.of();
    long calls;

    Registry() {
      for (int id = 0; id < KEYS; id++) {
        map.put(new Key(id), "early");
      }
    }
  }

  static final class Holder {
    Key key;
  }

  @BeforeAll
  static void startNodes() {
    first = cluster.node();
    second = cluster.node();
  }

  @ParameterizedTest
  @ValueSource(strings = {"map", "set"})
  void anOldCopyOfAKeyDoesNotHideItFromLaterSections(String table) {
    first.run(heap -> heap.root(table, Registry::new));
    second.run(
        heap -> {
          Registry registry = heap.root(table, Registry::new);
          assertThat(has(registry, table)).isFalse();
          cached = heap.root(table + " key", () -> new Key(-1));
          assertThat(cached.id).isNegative();
        });
    first.run(
        heap -> add(heap.root(table, Registry::new), heap.root(table + " key", () -> new Key(-1))));
    second.run(
        heap -> {
          Registry registry = heap.root(table, Registry::new);
          heap.snapshot(() -> registry.calls + registry.map.size()); // The key's copy stays old.
          speculateOn(registry);
          assertThat(has(registry, table)).isTrue();
        });
  }

  private static void add(Registry registry, Key late) {
    synchronized (registry) {
      late.id = NEW_ID;
      registry.map.put(late, "late");
      registry.set = Set.of(late, new Key(1), new Key(2));
    }
  }

  private static boolean has(Registry registry, String table) {
    synchronized (registry) {
      registry.calls++;
      Key key = new Key(NEW_ID);
      return table.equals("map") ? registry.map.containsKey(key) : registry.set.contains(key);
    }
  }

  /**
   * A time that was read before a deadline could be saved after another section has passed that. An
   * array's real elements may be in use by a thread that has the lock.
   */
  @ParameterizedTest
  @ValueSource(strings = {"millis", "instant", "real elements"})
  void aSectionThatUsesWhatNoReadSetListsTakesItsLock(String used) {
    int[] rounds = {0};
    Await.within(
        Duration.ofMinutes(1),
        () -> {
          assertThat(speculates(used, used + rounds[0]++)).isFalse();
          return speculates("nothing", used + rounds[0]++);
        });
  }

  private static boolean speculates(String used, String root) {
    first.run(heap -> heap.root(root, Registry::new));
    second.run(heap -> use(heap.root(root, Registry::new), used));
    first.run(heap -> add(heap.root(root, Registry::new), new Key(0)));
    return second.<Boolean>call(
        heap -> {
          Registry registry = heap.root(root, Registry::new);
          long before = heap.statistics().sectionsSpeculated();
          speculateOn(registry);
          use(registry, used);
          return heap.statistics().sectionsSpeculated() > before;
        });
  }

  private static void use(Registry registry, String used) {
    synchronized (registry) {
      registry.calls++;
      if (used.equals("millis")) {
        registry.calls += System.currentTimeMillis() % 2;
      } else if (used.equals("instant")) {
        registry.calls += Instant.now().getNano() % 2;
      } else if (used.equals("real elements")) {
        registry.numbers[0]++;
        registry.calls += Stream.of((Object) registry.numbers).count();
      }
    }
  }

  @Test
  void aLaterWriteIsCheckedAgainstWhatTheSectionReadOfANewObject() {
    first.run(heap -> heap.root("reads", Registry::new));
    second.run(heap -> idOf(heap.root("reads", Registry::new), new Key(0)));
    first.run(heap -> add(heap.root("reads", Registry::new), new Key(0)));
    Pending<Void> increment =
        second.start(
            heap -> {
              assertThatThrownBy(() -> incrementSlowly(heap))
                  .isInstanceOf(BatchRefusedException.class);
            });
    first.run(
        heap -> {
          Holder holder = heap.root("holder", Holder::new);
          Await.within(Duration.ofMinutes(1), () -> holder.key != null);
          synchronized (holder.key) {
            holder.key.id++;
          }
        });
    second.run(heap -> heap.snapshot(() -> heap.root("holder", Holder::new).key.id));
    second.run(heap -> OVERTAKEN.countDown());
    increment.get();
  }

  private static void incrementSlowly(Heap heap) throws Exception {
    Registry registry = heap.root("reads", Registry::new);
    Holder holder = heap.root("holder", Holder::new);
    speculateOn(registry);
    synchronized (holder) {
      Key key = new Key(0);
      holder.key = key;
      int seen = idOf(registry, key);
      OVERTAKEN.await();
      key.id = seen + 1;
    }
  }

  private static int idOf(Registry registry, Key key) {
    synchronized (registry) {
      registry.calls++;
      return key.id;
    }
  }
}
