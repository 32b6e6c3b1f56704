package io.oneheap.systemtests.speed;

import static io.oneheap.systemtests.speed.Stopwatch.text;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Heap;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.time.Month;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Times each collection and queue of integers, small and large, from two nodes. */
class CollectionTimings {
  private static final int SMALL = 10;
  private static final int LARGE = 100_000;
  private static final int TURNS = 15;
  private static final Month[] MONTHS = Month.values();

  @RegisterExtension static final TestCluster CLUSTER = Stopwatch.cluster();

  private enum Subject {
    ARRAY_LIST("`ArrayList`", ArrayList::new),
    ARRAY_DEQUE("`ArrayDeque`", ArrayDeque::new),
    LINKED_LIST("`LinkedList`", LinkedList::new),
    HASH_MAP("`HashMap`", HashMap::new),
    HASH_SET("`HashSet`", HashSet::new),
    LINKED_MAP("`LinkedHashMap`", LinkedHashMap::new),
    TREE_MAP("`TreeMap`", TreeMap::new),
    TREE_SET(
        "`TreeSet`, by a lambda",
        () -> new TreeSet<Integer>(Comparator.comparingInt(each -> -each))),
    PRIORITY_QUEUE("`PriorityQueue`", PriorityQueue::new),
    BIT_SET("`BitSet`", BitSet::new),
    ENUM_MAP("`EnumMap`", () -> new EnumMap<>(Month.class)),
    ENUM_SET("`EnumSet`", () -> EnumSet.noneOf(Month.class)),
    CONCURRENT_MAP("`ConcurrentHashMap`", ConcurrentHashMap::new),
    COPY_ON_WRITE("`CopyOnWriteArrayList`", CopyOnWriteArrayList::new),
    SYNCHRONIZED_MAP("`synchronizedMap`", () -> Collections.synchronizedMap(new HashMap<>())),
    BLOCKING_QUEUE("`LinkedBlockingQueue`", LinkedBlockingQueue::new),
    BLOCKING_HEAP("`PriorityBlockingQueue`", PriorityBlockingQueue::new);

    final String label;
    final Supplier<Object> maker;

    Subject(String label, Supplier<Object> maker) {
      this.label = label;
      this.maker = maker;
    }

    boolean isOfConstants() {
      return this == ENUM_MAP || this == ENUM_SET;
    }

    Object key(int number) {
      return isOfConstants() ? MONTHS[number] : (Object) number;
    }

    @SuppressWarnings("unchecked")
    Object filled(int size) {
      Object made = maker.get();
      List<Object> keys = IntStream.range(0, size).mapToObj(this::key).toList();
      if (made instanceof Map) {
        keys.forEach(key -> ((Map<Object, Object>) made).put(key, key));
      } else if (made instanceof BitSet bits) {
        bits.set(0, size);
      } else {
        ((Collection<Object>) made).addAll(keys);
      }
      return made;
    }

    /** Returns the usual calls on one collection, each of which takes a count. */
    @SuppressWarnings("unchecked")
    Calls callsOn(Object target, int size) {
      Object[] keys =
          IntStream.range(0, 1024).mapToObj(i -> key((size / 2 + i * 7919) % size)).toArray();
      IntFunction<Object> key = number -> keys[number & 1023];
      if (target instanceof Map) {
        Map<Object, Object> map = (Map<Object, Object>) target;
        return new Calls(
            i -> map.get(key.apply(i)),
            i -> map.put(key.apply(i), map.remove(key.apply(i))),
            map.values());
      } else if (target instanceof Queue) {
        Queue<Object> queue = (Queue<Object>) target;
        return new Calls(i -> queue.peek(), i -> queue.offer(queue.poll()), queue);
      } else if (target instanceof List) {
        List<Object> list = (List<Object>) target;
        return new Calls(
            i -> list.get((Integer) key.apply(i)), i -> list.add(list.remove(size / 2)), list);
      } else if (target instanceof BitSet bits) {
        return new Calls(
            i -> bits.get((Integer) key.apply(i)),
            i -> {
              bits.clear((Integer) key.apply(i));
              bits.set((Integer) key.apply(i));
              return bits;
            },
            () -> bits.stream().<Object>mapToObj(bit -> bit).iterator());
      }
      Set<Object> set = (Set<Object>) target;
      return new Calls(
          i -> set.contains(key.apply(i)),
          i -> set.remove(key.apply(i)) && set.add(key.apply(i)),
          set);
    }
  }

  /** A change is a removal and an insertion. */
  private record Calls(Stopwatch.Call read, Stopwatch.Call change, Iterable<?> elements) {
    int count() {
      int count = 0;
      for (Object each : elements) {
        count += each == null ? 0 : 1;
      }
      return count;
    }
  }

  private static final class Holder {
    Object collection;

    static Holder of(Heap heap, Subject subject, int size) {
      return heap.root(subject + " " + size, Holder::new);
    }
  }

  @Test
  void print() {
    TestNode writer = Stopwatch.node(CLUSTER);
    TestNode reader = Stopwatch.node(CLUSTER);
    StringBuilder table =
        new StringBuilder(
            "| | Size | Read, unshared | Read | Iterate, each | Change | Change and save | First read elsewhere | Read elsewhere after a change |\n|---|---|---|---|---|---|---|---|---|\n");
    row(writer, reader, Subject.HASH_MAP, LARGE / 10); // Warms up the paths that all share.
    for (Subject subject : Subject.values()) {
      for (int size : subject.isOfConstants() ? List.of(SMALL) : List.of(SMALL, LARGE)) {
        if (subject.name().matches(System.getProperty("only", ".*"))) {
          table.append(
              "| %s | %,d | %s |%n"
                  .formatted(
                      size == SMALL ? subject.label : "",
                      size,
                      row(writer, reader, subject, size)));
        }
      }
    }
    System.out.println(table);
  }

  private static String row(TestNode writer, TestNode reader, Subject subject, int size) {
    List<Double> nanos =
        new ArrayList<>(writer.<List<Double>>call(heap -> onWriter(heap, subject, size)));
    nanos.add(reader.call(heap -> readUnderLock(heap, subject, size)));
    double[] refreshes = new double[TURNS];
    for (int turn = 0; turn < TURNS; turn++) {
      writer.run(
          heap -> {
            Holder holder = Holder.of(heap, subject, size);
            synchronized (holder) {
              subject.callsOn(holder.collection, size).change.make(0);
            }
          });
      refreshes[turn] = reader.call(heap -> readUnderLock(heap, subject, size));
    }
    nanos.add(Stopwatch.median(refreshes));
    return String.join(" | ", nanos.stream().map(each -> text(each)).toList());
  }

  private static List<Double> onWriter(Heap heap, Subject subject, int size) throws Exception {
    Object collection = subject.filled(size);
    Calls calls = subject.callsOn(collection, size);
    double unshared = Stopwatch.time(calls.read);
    Holder holder = Holder.of(heap, subject, size);
    synchronized (holder) {
      holder.collection = collection;
    }
    double read = Stopwatch.time(calls.read);
    double iterate = Stopwatch.time(any -> calls.count()) / size;
    DoubleStream.Builder inside = DoubleStream.builder();
    double saved =
        Stopwatch.time(
            number -> {
              synchronized (holder) {
                return inside.add(Stopwatch.once(any -> calls.change.make(number)));
              }
            });
    assertThat(calls.count()).isEqualTo(size);
    return List.of(unshared, read, iterate, Stopwatch.median(inside.build().toArray()), saved);
  }

  private static double readUnderLock(Heap heap, Subject subject, int size) throws Exception {
    Holder holder = Holder.of(heap, subject, size);
    long[] unwanted = {0};
    long all =
        Stopwatch.once(
            any -> {
              synchronized (holder) {
                Object collection = holder.collection;
                long start = System.nanoTime();
                Calls calls = subject.callsOn(collection, size);
                unwanted[0] = System.nanoTime() - start;
                return Objects.requireNonNull(calls.read.make(0));
              }
            });
    return (double) (all - unwanted[0]);
  }
}
