package io.oneheap.systemtests.monitoring;

import io.oneheap.Delegated;
import io.oneheap.Heap;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.Lock;

/** What the nodes share and do while the tests look on. */
final class Depot {
  /** Would clear a terminal, forge a line and reverse the rest. */
  static final String HOSTILE = "\u001b[2J\n\u009b\u202e\"<b>caf\u00e9";

  /** Each node's own: lets a thread that keeps a lock go on. */
  static final Semaphore GO_ON = new Semaphore(0);

  static volatile boolean stopped;

  /** A section that uses it is not shipped, so its lock keeps moving. */
  static long tripsFromHere;

  long trips;

  /** A field of each sort. */
  static final class Train {
    int seats = 40;
    int sold;
    double speed = Double.NaN;
    String note = HOSTILE;
    Depot home;
    DayOfWeek day = DayOfWeek.FRIDAY;
    LocalDate built = LocalDate.of(2020, 2, 29);
    short[] axles = {-1, 2};
  }

  static Depot named(Heap heap, String name) {
    return heap.root(name, Depot::new);
  }

  static void makeOneOfEachCollection(Heap heap) {
    Map<DayOfWeek, String> byDay = new EnumMap<>(DayOfWeek.class);
    byDay.put(DayOfWeek.MONDAY, "v");
    Set<String> keys = ConcurrentHashMap.newKeySet();
    keys.add("k");
    Map<String, String> pair = Map.of("k", "v");
    List<Object> all = new ArrayList<>();
    all.add(new HashMap<>(pair));
    all.add(new LinkedHashMap<>(pair));
    all.add(new TreeMap<>(pair));
    all.add(new ConcurrentHashMap<>(pair));
    all.add(new ConcurrentSkipListMap<>(pair));
    all.add(new HashSet<>(pair.keySet()));
    all.add(new LinkedHashSet<>(pair.keySet()));
    all.add(new TreeSet<>(pair.keySet()));
    all.add(new PriorityQueue<>(pair.keySet()));
    all.add(new ConcurrentSkipListSet<>(pair.keySet()));
    all.add(keys);
    all.add(byDay);
    all.add(EnumSet.of(DayOfWeek.MONDAY));
    heap.root("collections", () -> all);
  }

  void keep(String threadName) throws InterruptedException {
    Thread.currentThread().setName(threadName);
    synchronized (this) {
      GO_ON.acquire();
    }
  }

  void visit(String threadName) {
    Thread.currentThread().setName(threadName);
    synchronized (this) {
      trips++;
      tripsFromHere++;
    }
  }

  @Delegated
  synchronized void deliver() {
    trips++;
  }

  synchronized long tripsMade() {
    return trips;
  }

  void visitUntilStopped() {
    while (!stopped) {
      visit("visitor");
    }
  }

  void monitorThenLock(Lock lock) throws InterruptedException {
    Thread.currentThread().setName("monitor first");
    synchronized (this) {
      GO_ON.acquire();
      lock.lock();
      lock.unlock();
    }
  }

  void lockThenMonitor(Lock lock) {
    lock.lock();
    try {
      visit("lock first");
    } finally {
      lock.unlock();
    }
  }
}
