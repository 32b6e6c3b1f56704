package io.oneheap.systemtests.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.oneheap.UnshareableException;
import io.oneheap.junit.TestNode;
import java.util.Collection;
import java.util.NavigableSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.PriorityBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sorted collection answers rightly or throws, once a release sorts its keys otherwise. */
class EditedOrderIT extends TwoVersions {
  private static final int KEYS = 300;

  private void deployOrder(TestNode node, String name, String rank) throws Exception {
    String body =
        """
        {
          record Key(int id) implements Comparable<Key> {
            int rank() { return %s; }
            public int compareTo(Key other) { return Integer.compare(rank(), other.rank()); }
          }
          public static Object key(int id) { return new Key(id); }
        }
        """;
    deploy(node, name, body.formatted(rank));
  }

  private static Object key(int id) throws ReflectiveOperationException {
    return deployed.getMethod("key", int.class).invoke(null, id);
  }

  private <C extends Collection<Object>> Root<C> storeAndEdit(String name, Maker<C> empty)
      throws Exception {
    deployOrder(alice, name, "id");
    deployOrder(bob, name, "id < 200 ? id : -id");
    Root<C> root = share(empty);
    root.locked(alice, EditedOrderIT::fill);
    return root;
  }

  private static void fill(Collection<Object> keys) throws ReflectiveOperationException {
    for (int id = 0; id < KEYS; id++) {
      keys.add(key(id));
    }
  }

  @Test
  void aSetNoticesThatNeighboursHaveSwapped() throws Exception {
    deployOrder(alice, "Pairs", "id");
    deployOrder(bob, "Pairs", "id ^ 1");
    Root<NavigableSet<Object>> root = share(() -> new TreeSet<>());
    root.locked(alice, EditedOrderIT::fill);
    root.locked(
        bob, keys -> assertThatThrownBy(keys::first).isInstanceOf(UnshareableException.class));
  }

  @Test
  void aSetNoticesThatOneKeyOfManyHasMoved() throws Exception {
    deployOrder(alice, "One", "id");
    deployOrder(bob, "One", "id == 7 ? -1 : id");
    Root<NavigableSet<Object>> root = share(() -> new TreeSet<>());
    root.locked(alice, EditedOrderIT::fill);
    root.locked(
        bob,
        keys -> {
          Throwable told = catchThrowable(() -> assertThat(keys.contains(key(7))).isTrue());
          assertThat(told == null || told instanceof UnshareableException).isTrue();
        });
  }

  /** The longer set is kept in another form. */
  @ParameterizedTest
  @ValueSource(ints = {KEYS, 5000})
  void aSetNoticesAKeyThatAnOlderReleaseAddsLater(int keys) throws Exception {
    deployOrder(alice, "Late" + keys, "id");
    deployOrder(bob, "Late" + keys, "id == 7 ? -1 : id");
    Root<NavigableSet<Object>> root = share(() -> new TreeSet<>());
    root.locked(alice, set -> fillAllBut(7, keys, set));
    root.locked(bob, set -> assertThat(set.remove(key(20))).isTrue());
    root.locked(alice, set -> set.add(key(20)));
    root.locked(bob, set -> assertThat(set.contains(key(20))).isTrue());
    root.locked(alice, set -> set.add(key(7)));
    root.locked(
        bob,
        set ->
            assertThatThrownBy(() -> set.contains(key(7)))
                .isInstanceOf(UnshareableException.class));
  }

  private static void fillAllBut(int absent, int count, Collection<Object> keys)
      throws ReflectiveOperationException {
    for (int id = 0; id < count; id++) {
      if (id != absent) {
        keys.add(key(id));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aQueueFindsOneLeastElementAmongMany(boolean concurrent) throws Exception {
    deployOrder(alice, "Least" + concurrent, "id");
    deployOrder(bob, "Least" + concurrent, "id == 100 || id == 150 ? -id : id");
    Root<Queue<Object>> root =
        share(() -> concurrent ? new PriorityBlockingQueue<>() : new PriorityQueue<>());
    root.locked(alice, keys -> fillAllBut(150, KEYS, keys));
    root.locked(bob, keys -> assertThat(keys.poll()).isEqualTo(key(100)));
    root.locked(alice, keys -> keys.add(key(150)));
    root.locked(bob, keys -> assertThat(keys.poll()).isEqualTo(key(150)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSetRefusesToSearchButCanBeCopied(boolean concurrent) throws Exception {
    Root<NavigableSet<Object>> root =
        storeAndEdit(
            "Set" + concurrent, () -> concurrent ? new ConcurrentSkipListSet<>() : new TreeSet<>());
    root.locked(
        bob,
        keys -> {
          assertThatThrownBy(() -> keys.contains(key(250)))
              .isInstanceOf(UnshareableException.class);
          assertThatThrownBy(keys::first).hasMessageContaining("sorts them otherwise");
          assertThat(keys.toArray()).hasSize(KEYS);
          keys.clear();
          assertThat(keys.add(key(1))).isTrue();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aQueueGivesItsLeastElement(boolean concurrent) throws Exception {
    Root<Queue<Object>> root =
        storeAndEdit(
            "Queue" + concurrent,
            () -> concurrent ? new PriorityBlockingQueue<>() : new PriorityQueue<>());
    root.locked(
        bob,
        keys -> {
          assertThat(keys.peek()).isEqualTo(key(KEYS - 1));
          assertThat(keys.poll()).isEqualTo(key(KEYS - 1));
          assertThat(keys.poll()).isEqualTo(key(KEYS - 2));
        });
  }
}
