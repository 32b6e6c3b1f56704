package io.oneheap.systemtests.atomicity;

import static java.util.Objects.requireNonNull;

import io.oneheap.BatchRefusedException;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Date;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Stages a sale on one node, with a rival that acts between its read and its write. */
abstract class RivalSales {
  static final String SAVED = "saved";
  static final String REFUSED = "An unshared lock";
  static final Object SERVICE = new Object();
  private static final Semaphore HAS_READ = new Semaphore(0);
  private static final Semaphore RIVAL_IS_DONE = new Semaphore(0);

  @RegisterExtension static final TestCluster cluster = new TestCluster();
  static TestNode one;
  static TestNode other;
  private static int shows;

  static final class Seat {
    int sold;
  }

  static final class Show {
    int sold;
    int held;
    volatile int visits;
    final Object session = new Object();
    final Seat seat = new Seat();
    final int[] rows = new int[2];
    final Integer[] boxes = {0};
    final AtomicInteger atomic = new AtomicInteger();
    final Map<String, Integer> concurrent = new ConcurrentHashMap<>();
    final Map<String, Integer> sorted = new ConcurrentSkipListMap<>();
    final NavigableMap<String, Integer> counts = new ConcurrentSkipListMap<>(Map.of("a", 0));
    final Map<String, Integer> scanned = new ConcurrentHashMap<>(Map.of("a", 0));
    final Map<String, Integer> map = Collections.synchronizedMap(new HashMap<>(Map.of("c", 0)));
    final Set<String> set = Collections.synchronizedSet(new HashSet<>());
    final Set<String> keys = ConcurrentHashMap.newKeySet();
    final List<Integer> list = Collections.synchronizedList(new ArrayList<>(List.of(0, 0)));
    final List<Integer> copying = new CopyOnWriteArrayList<>(List.of(0));
    final Set<String> tree = new TreeSet<>();
    final Queue<String> priorities = new PriorityQueue<>();
    final AtomicLong left = new AtomicLong(2);
    final LongAdder adder = new LongAdder();
    final Set<String> skipping = new ConcurrentSkipListSet<>();
    final Set<String> copyingSet = new CopyOnWriteArraySet<>();
    final List<Integer> wrapped = Arrays.asList(0, 0);
    final BitSet bits = new BitSet();
    final Date date = new Date(0);
    final Queue<Integer> queue = new LinkedBlockingQueue<>();

    synchronized int getSold() {
      return sold;
    }

    synchronized void setSold(int sold) {
      this.sold = sold;
    }

    synchronized void locked(Runnable work) {
      work.run();
    }
  }

  interface Sale extends BiConsumer<Show, Runnable>, Serializable {}

  interface Rival extends Consumer<Show>, Serializable {}

  @BeforeAll
  static void startNodes() {
    one = cluster.node();
    other = cluster.node();
  }

  static String stage(TestNode rivalNode, Sale sale, Rival rival) {
    Sale inService =
        (show, between) -> {
          synchronized (SERVICE) {
            sale.accept(show, between);
          }
        };
    return stageUnlocked(rivalNode, inService, rival);
  }

  /** Returns {@link #SAVED}, or the message that refused the sale. */
  static String stageUnlocked(TestNode rivalNode, Sale sale, Rival rival) {
    String name = "show " + ++shows;
    other.run(heap -> heap.root(name, Show::new));
    var outcome = one.submit(heap -> outcomeOf(sale, heap.root(name, Show::new)));
    one.run(heap -> HAS_READ.acquire());
    rivalNode.run(heap -> rival.accept(heap.root(name, Show::new)));
    one.run(heap -> RIVAL_IS_DONE.release());
    return outcome.get();
  }

  private static String outcomeOf(Sale sale, Show show) {
    try {
      sale.accept(show, RivalSales::awaitRival);
      return SAVED;
    } catch (BatchRefusedException e) {
      return requireNonNull(e.getMessage());
    }
  }

  private static void awaitRival() {
    HAS_READ.release();
    RIVAL_IS_DONE.acquireUninterruptibly();
  }

  static String unique() {
    return UUID.randomUUID().toString();
  }
}
