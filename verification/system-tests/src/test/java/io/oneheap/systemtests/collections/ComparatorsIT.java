package io.oneheap.systemtests.collections;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingInt;
import static java.util.Comparator.comparingLong;
import static java.util.Comparator.naturalOrder;
import static java.util.Comparator.nullsFirst;
import static java.util.Comparator.nullsLast;
import static java.util.Comparator.reverseOrder;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The comparators that programs write, made on one node and run on another. */
class ComparatorsIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();

  record Item(String name, int price, String note) {
    static int byName(Item one, Item other) {
      return one.name.compareTo(other.name);
    }
  }

  interface Orders {
    static Comparator<Item> byNameLength() {
      return (one, other) -> one.name().length() - other.name().length();
    }
  }

  static final class Ranking {
    final Map<String, Integer> ranks = new HashMap<>(Map.of("b", -1));

    int rankOf(Item item) {
      return ranks.getOrDefault(item.name(), item.price());
    }
  }

  private static List<Comparator<Item>> comparators(int pivot, long scale, String prefix) {
    return List.of(
        comparing(Item::price).thenComparing(Item::name),
        comparingInt(Item::price).reversed().thenComparing(Item::name, reverseOrder()),
        comparingLong((Item item) -> -item.price())
            .thenComparingDouble(item -> item.name().length()),
        comparingDouble(Item::price).thenComparingInt(item -> item.name().hashCode()),
        comparing(Item::note, nullsFirst(naturalOrder())),
        comparing(Item::note, nullsLast(String.CASE_INSENSITIVE_ORDER).reversed()),
        nullsLast(Item::byName),
        comparing(Item::name, comparing(Function.identity())),
        (one, other) -> other.name().compareTo(one.name()),
        (Comparator<Item> & Serializable) (one, other) -> one.price() % 3 - other.price() % 3,
        Orders.byNameLength().thenComparing(String::valueOf),
        comparing(item -> item.name().chars().map(letter -> letter % 5).sum()),
        comparing(item -> prefix + Math.abs(item.price() - pivot) * scale),
        comparingInt(new Ranking()::rankOf));
  }

  private static List<Collection<Item>> collections() {
    List<Collection<Item>> all = new ArrayList<>();
    for (Comparator<Item> order : comparators(4, 3, "#")) {
      all.addAll(
          List.of(
              new TreeSet<>(order),
              new PriorityQueue<>(order),
              new PriorityBlockingQueue<>(1, order)));
    }
    return all;
  }

  private static void add(List<Collection<Item>> all, int from) {
    for (int i : IntStream.range(from, from + 10).toArray()) {
      String letter = "" + (char) ('a' + i * 7 % 11);
      Item item = new Item(letter.repeat(1 + i % 3), i * 5 % 9, i % 4 == 0 ? null : letter);
      all.forEach(each -> each.add(item));
    }
  }

  private static List<String> drain(List<Collection<Item>> all) {
    return all.stream()
        .map(
            each ->
                each instanceof Queue<Item> queue
                    ? Stream.generate(queue::poll).limit(20).toList()
                    : each)
        .map(String::valueOf)
        .toList();
  }

  @Test
  void eachSortsAsInOneJvm() {
    List<Collection<Item>> model = filled();
    add(model, 10);
    List<TestNode> nodes = CLUSTER.nodes(2);
    nodes.get(0).run(heap -> heap.root("sorted", ComparatorsIT::filled));
    List<String> sorted =
        nodes
            .get(1)
            .call(
                heap -> {
                  List<Collection<Item>> all = heap.root("sorted", ArrayList::new);
                  synchronized (all) {
                    add(all, 10);
                    return drain(all);
                  }
                });
    assertThat(sorted).isEqualTo(drain(model));
  }

  private static List<Collection<Item>> filled() {
    List<Collection<Item>> all = collections();
    add(all, 0);
    return all;
  }
}
