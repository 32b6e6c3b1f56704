package io.oneheap.systemtests.collections;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.Heap;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import io.oneheap.systemtests.harness.TrueClass;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.ConcurrentModificationException;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Corners in which a shared collection does as the JDK's does, or throws. */
class SmallDifferencesIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster(spec -> spec.withSize(1));

  private static TestNode node;

  @BeforeAll
  static void startNode() {
    node = CLUSTER.node();
  }

  private static <T> T share(Heap heap, T value) {
    return heap.root(UUID.randomUUID().toString(), () -> value);
  }

  @Test
  void aSkipListsRangeHasTheJdksBounds() {
    node.run(
        heap -> {
          NavigableMap<Integer, Integer> all =
              share(heap, new ConcurrentSkipListMap<>(Map.of(2, 2, 4, 4, 6, 6)));
          NavigableMap<Integer, Integer> range = all.subMap(2, false, 6, false);
          assertThat(range.tailMap(6, true)).isEmpty();
          assertThat(range.headMap(2, true)).isEmpty();
          assertThat(range.descendingMap().headMap(6, true)).isEmpty();
          assertThat(range.tailMap(3, true)).containsOnlyKeys(4);
          for (Runnable outside :
              List.<Runnable>of(
                  () -> range.tailMap(7, true),
                  () -> range.tailMap(2, true),
                  () -> range.replace(6, 0),
                  () -> range.replace(6, 6, 0))) {
            assertThatThrownBy(outside::run).isInstanceOf(IllegalArgumentException.class);
          }
        });
  }

  @Test
  void anEntryFromBeforeTheSharingMakesNoAccess() {
    node.run(
        heap -> {
          Map<Integer, Integer> map = new LinkedHashMap<>(4, 1, true);
          map.put(1, 1);
          map.put(2, 2);
          Map.Entry<Integer, Integer> eldest = map.entrySet().iterator().next();
          share(heap, map);
          assertThat(eldest.getValue()).isEqualTo(1);
          assertThat(map.keySet()).containsExactly(1, 2);
        });
  }

  @SuppressWarnings("unchecked")
  private static <T extends Throwable> void failAsKotlinCan(Object any) throws T {
    throw (T) new IOException("full");
  }

  @Test
  void aCheckedExceptionPassesThroughAWrapperOrAView() {
    node.run(
        heap -> {
          for (Collection<Integer> each :
              List.of(
                  share(heap, Collections.synchronizedList(new ArrayList<>(List.of(1)))),
                  Collections.synchronizedList(new ArrayList<>(List.of(1))),
                  new TreeSet<>(List.of(1)).tailSet(0))) {
            assertThatThrownBy(
                    () -> each.forEach(SmallDifferencesIT::<RuntimeException>failAsKotlinCan))
                .isInstanceOf(IOException.class);
          }
        });
  }

  /** Makes a queue from the parts that an earlier release stored. */
  @SuppressWarnings("unchecked")
  private static Queue<String> storedAsOneDeque(Heap heap, String... elements)
      throws ReflectiveOperationException {
    Queue<String> model = new LinkedBlockingQueue<>();
    Object[] parts = (Object[]) TrueClass.of(model).getMethod("oneheapParts").invoke(model);
    parts[1] = new ArrayDeque<>(List.of(elements));
    return share(
        heap, TrueClass.of(model).getConstructor(Object[].class).newInstance((Object) parts));
  }

  @Test
  void anOldQueuesIteratorLeavesAnElementThatWasPutBack() {
    node.run(
        heap -> {
          Queue<String> queue = storedAsOneDeque(heap, "job", "b", "c");
          Iterator<String> each = queue.iterator();
          each.next();
          queue.addAll(List.of(queue.remove(), "d", "e", "f"));
          assertThatThrownBy(each::remove).isInstanceOf(ConcurrentModificationException.class);
          assertThat(queue).containsExactly("b", "c", "job", "d", "e", "f");
        });
  }

  @Test
  void anOldQueuesIteratorRemovesAnElementThatStayed() {
    node.run(
        heap -> {
          Queue<String> queue = storedAsOneDeque(heap, "a", "b", "c");
          Iterator<String> each = queue.iterator();
          each.next();
          each.next();
          queue.remove();
          queue.addAll(List.of("d", "e"));
          each.remove();
          each.next();
          each.remove();
          assertThat(queue).containsExactly("d", "e");
        });
  }
}
