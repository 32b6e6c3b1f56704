package io.oneheap.systemtests.atomics;

import java.io.OutputStream;
import java.io.PrintStream;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.Vector;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;

/** The bank of {@link DeferredAdditionsIT}, and the steps between its debit and its credit. */
final class Banks {
  private static final PrintStream LOG = new PrintStream(OutputStream.nullOutputStream());
  private static final List<Integer> VECTOR = new Vector<>();
  private static final Map<Integer, Integer> CACHE = new ConcurrentHashMap<>();
  private static final AtomicInteger LOCAL_COUNT = new AtomicInteger();
  private static final Set<Integer> SEEN = Collections.newSetFromMap(new ConcurrentHashMap<>());
  static final Object LOCAL_MONITOR = new Object();

  static final class Bank {
    int from = 100;
    int to;
    Object note = "";
    volatile boolean isUsed;
    volatile long uses;
    volatile Object last = "";
    final AtomicBoolean flag = new AtomicBoolean();
    final AtomicReference<Object> latest = new AtomicReference<>("");
    final Map<Character, String> notes = new ConcurrentHashMap<>();
    final Set<Object> keys = ConcurrentHashMap.newKeySet();
    final Map<String, Integer> owed = new ConcurrentHashMap<>(Map.of("first", 10));
    final Map<String, Integer> sorted = new ConcurrentSkipListMap<>();
    final List<String> listed = new CopyOnWriteArrayList<>();
    final AtomicLong count = new AtomicLong();
    final LongAdder adder = new LongAdder();
    final Queue<Object> queue = new ConcurrentLinkedQueue<>();
    final BlockingDeque<Integer> deque = new LinkedBlockingDeque<>();
    final Queue<Integer> bounded = new LinkedBlockingQueue<>(5);
    final Map<String, Integer> receipts = new ConcurrentHashMap<>();
    final List<Integer> amounts = new ArrayList<>(List.of(10));
    final Lock lock = new ReentrantLock();

    synchronized void countOne() {
      count.incrementAndGet();
    }

    synchronized String state() {
      long added = count.get() + adder.sum() + queue.size() + deque.size() + uses;
      long stored = receipts.size() + keys.size() + sorted.size() + listed.size() + 1 - owed.size();
      long set =
          Stream.of(flag.get(), !last.equals(""), !latest.get().equals(""))
              .filter(is -> is)
              .count();
      return from + "+" + to + ", " + (added + stored + set);
    }
  }

  record Row(int number) {}

  static final class Seat {
    int number;

    @Override
    public boolean equals(Object other) {
      return other instanceof Seat seat && seat.number == number;
    }

    @Override
    public int hashCode() {
      return number;
    }
  }

  interface Step extends Serializable {
    void take(Bank bank) throws Exception;
  }

  /** Each adds one, and lets that wait. */
  enum Addition {
    ATOMIC(bank -> bank.count.incrementAndGet()),
    ADDER(bank -> bank.adder.increment()),
    QUEUE(bank -> bank.queue.add("paid")),
    PUT(bank -> bank.deque.put(1)),
    PUSH(bank -> bank.deque.push(1)),
    VOLATILE_NUMBER(bank -> bank.uses++),
    VOLATILE_REFERENCE(bank -> bank.last = new ArrayList<>()),
    SET_FLAG(bank -> bank.flag.set(true)),
    SET_NUMBER(bank -> bank.count.lazySet(1)),
    SET_REFERENCE(bank -> bank.latest.set(new Seat())),
    MAP_PUT(bank -> bank.receipts.put("first", 10)),
    MAP_PUT_IF_ABSENT(bank -> bank.receipts.putIfAbsent("first", 10)),
    MAP_REMOVE(bank -> bank.owed.remove("first")),
    RECORD_KEY(bank -> bank.keys.add(new Row(1))),
    MUTABLE_KEY(bank -> bank.keys.add(new Seat())),
    IDENTITY_KEY(bank -> bank.keys.add(new Object())),
    SKIP_LIST(bank -> bank.sorted.put("first", 10)),
    COPY_ON_WRITE_LIST(bank -> bank.listed.add("first")),
    MERGE(bank -> bank.receipts.merge("first", 10, Integer::sum)),
    MERGE_BY_A_LAMBDA(bank -> bank.receipts.merge("first", 10, (old, more) -> old + more)),
    SKIP_LIST_MERGE(bank -> bank.sorted.merge("first", 10, Math::max)),
    SWAP(bank -> bank.flag.getAndSet(true)),
    PUT_ALL(bank -> bank.receipts.putAll(Map.of("first", 10))),
    SKIP_LIST_PUT_ALL(bank -> bank.sorted.putAll(Map.of("first", 10))),
    ADD_ALL_TO_A_SET(bank -> bank.keys.addAll(bank.amounts)),
    ADD_ALL_TO_A_LIST(bank -> bank.listed.addAll(List.of("first"))),
    ADD_ALL_TO_A_QUEUE(bank -> bank.deque.addAll(bank.amounts)),
    IN_A_WALK(bank -> bank.owed.keySet().forEach(key -> bank.owed.remove(key))),
    IN_THEIR_ORDER(
        bank -> {
          bank.receipts.put("first", 10);
          bank.keys.add(new Row(1));
          bank.flag.set(true);
          bank.receipts.remove("first");
          bank.receipts.remove("absent");
          bank.flag.set(false);
        }),
    UNDER_THE_SAME_LOCK(Bank::countOne),
    IN_A_LAMBDA(bank -> bank.amounts.forEach(amount -> bank.count.addAndGet(1))),
    BY_A_METHOD_REFERENCE(bank -> bank.amounts.forEach(bank.deque::add)),
    BEFORE_PLAIN_WORK(
        bank -> {
          bank.count.getAndIncrement();
          bank.amounts.add(bank.amounts.stream().mapToInt(amount -> amount).sum());
          bank.note = "at " + System.currentTimeMillis();
          Thread.sleep(1);
        });

    final Step step;

    Addition(Step step) {
      this.step = step;
    }
  }

  /** After each, Java lets another thread rely on an earlier addition. */
  enum Signal {
    VOLATILE_READ(bank -> bank.note = bank.isUsed),
    UNSHARED_ATOMIC(bank -> LOCAL_COUNT.incrementAndGet()),
    UNSHARED_MAP(bank -> CACHE.put(1, 1)),
    WRAPPED_MAP(bank -> SEEN.add(1)),
    VECTOR_THAT_THE_JDK_FILLS(bank -> Collections.addAll(VECTOR, 1)),
    VECTOR_THAT_THE_JDK_COPIES(bank -> bank.note = new ArrayList<>(VECTOR)),
    SHARED_MAP(bank -> bank.note = bank.receipts.containsKey("first")),
    VECTOR_BEHIND_A_LIST(bank -> VECTOR.add(1)),
    PRINTED_COUNTER(bank -> bank.note = "count " + bank.count),
    COPIED_QUEUE(bank -> bank.note = List.copyOf(bank.queue)),
    OUTPUT(bank -> LOG.println("paid")),
    OUTPUT_BY_A_METHOD_REFERENCE(bank -> bank.amounts.forEach(LOG::println)),
    HAND_OVER(bank -> CompletableFuture.runAsync(() -> {}).join()),
    LONG_SLEEP(bank -> Thread.sleep(1001)),
    SHARED_MONITOR(bank -> pass(bank.amounts)),
    UNSHARED_MONITOR(bank -> pass(LOCAL_MONITOR));

    final Step step;

    Signal(Step step) {
      this.step = step;
    }
  }

  /** A limit: none of these can wait. */
  enum OtherWrite {
    FUNCTION(bank -> bank.receipts.merge("first", 10, Math::addExact)),
    USED_RESULT(bank -> bank.note = bank.count.incrementAndGet()),
    BOUNDED_QUEUE(bank -> bank.bounded.add(1));

    final Step step;

    OtherWrite(Step step) {
      this.step = step;
    }
  }

  private Banks() {}

  private static int pass(Object monitor) {
    synchronized (monitor) {
      return 0;
    }
  }
}
