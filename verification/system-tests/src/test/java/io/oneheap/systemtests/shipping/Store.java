package io.oneheap.systemtests.shipping;

import io.oneheap.unwoven.Label;
import io.oneheap.unwoven.Noisy;
import java.math.BigDecimal;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.Supplier;

/** What the {@link Sections} work on. Every node has its own values in the statics. */
final class Store {
  static final long PID = ProcessHandle.current().pid();
  static final Shelved EMPTY_SHELF = new Shelved("nothing");
  static final Map<String, Integer> PRICES = Map.of("tea", 3, "bun", 2, "jam", 5);
  static final List<String> LOCAL_LIST = new ArrayList<>(List.of("pid " + PID));
  static final Map<String, Integer> RATES = new HashMap<>();
  static final Map<String, Integer> RATES_VIEW = Collections.unmodifiableMap(RATES);
  static final ThreadLocal<String> USER = ThreadLocal.withInitial(() -> "nobody");
  static final Label LABEL = new Label("jam");
  static final Long NOT_FOUND = -1000L;
  static final List<BigDecimal> FEES = List.of(new BigDecimal("1.50"), new BigDecimal("-1"));
  static final Comparator<String> SHORTEST = Comparator.comparingInt(String::length);
  static int localCount;

  record Order(String item, int count) {}

  record Shelved(Object item) {}

  /** Immutable, but equal only to itself. */
  static final class Coupon {
    static final Coupon STAFF = new Coupon(50);
    static final List<Coupon> KNOWN = List.of(STAFF);

    final int percent;

    Coupon(int percent) {
      this.percent = percent;
    }
  }

  static final class SoldOut extends RuntimeException {
    private static final long serialVersionUID = 1;

    @SuppressWarnings("serial")
    final Order order;

    SoldOut(Order order) {
      super("No " + order.item() + " left");
      this.order = order;
    }
  }

  enum Size {
    SMALL(1),
    LARGE(4);

    final int weight;
    final long pid = PID;
    int uses;

    Size(int weight) {
      this.weight = weight;
    }

    synchronized boolean isLockedHere() {
      return true;
    }
  }

  static final class Cart {
    final List<String> items = new ArrayList<>();
    int total;
  }

  /** Has a text of its own, and an identity hash. */
  static final class Sign {
    @Override
    public String toString() {
      return "open";
    }
  }

  static final class Closed extends RuntimeException {
    private static final long serialVersionUID = 1;

    Closed() {
      super("closed", null, false, true);
    }
  }

  /** Its message is looked up for the thread's user. */
  static final class Greeting extends RuntimeException {
    private static final long serialVersionUID = 1;

    Greeting() {
      super("Sorry, ");
    }

    @Override
    public String getMessage() {
      return super.getMessage().endsWith(" ")
          ? super.getMessage() + USER.get()
          : super.getMessage();
    }
  }

  static final class Quote implements Cloneable {
    transient String region = "";

    Quote copy() throws CloneNotSupportedException {
      return (Quote) super.clone();
    }
  }

  static final class Tape extends AbstractList<Integer> {
    int size = 2;

    @Override
    public Integer get(int index) {
      return index;
    }

    @Override
    public int size() {
      return size;
    }

    @Override
    public void add(int index, Integer any) {
      size++;
      modCount++;
    }
  }

  static final class Borrowed implements Noisy {}

  final ReentrantLock lock = new ReentrantLock();
  final Map<String, Integer> stock = new HashMap<>(Map.of("tea", 5, "bun", 0));
  final TreeMap<Integer, String> scores = new TreeMap<>();
  final List<Order> orders = new ArrayList<>();
  final List<Coupon> coupons = new ArrayList<>();
  final int[] seats = new int[8];
  final Cart cart = new Cart();
  final AtomicLong visits = new AtomicLong();
  final AtomicReference<String> motto = new AtomicReference<>("");
  final ConcurrentHashMap<String, Integer> counts = new ConcurrentHashMap<>();
  final Supplier<Object> borrowed = new Borrowed();
  final Function<Object, String> printer = Object::toString;
  final Label label = new Label("tea");
  final Set<String> tags = Set.of("hot", "cold", "sweet");
  final Sign sign = new Sign();
  final Quote quote = new Quote();
  final Tape tape = new Tape();
  Object latest = "";
  long nextId;
  long tickets;
  double tokens = 2.5;
  String status = "open";
  volatile boolean busy;
  transient long pid = PID;

  synchronized long newId() {
    return ++nextId;
  }

  synchronized int sell(Order order) {
    int left = stock.getOrDefault(order.item(), 0) - order.count();
    nextId++;
    if (left < 0) {
      throw new SoldOut(order);
    }
    stock.put(order.item(), left);
    return left;
  }

  synchronized void place(Order order) {
    orders.add(order);
  }

  synchronized boolean flags(byte b, char c, short s, boolean z, float f) {
    nextId += b + c + s + (long) f;
    return !z;
  }

  static synchronized boolean holdsClassLock() {
    return true;
  }

  /** Brings the locks to this node, since a section that uses a static stays in place. */
  void fetchLocks() {
    synchronized (this) {
      localCount++;
      lock.lock();
      lock.unlock();
      visits.getAndUpdate(old -> old + localCount * 0L);
      motto.getAndUpdate(old -> localCount > 0 ? old : null);
      counts.compute("tea", (key, old) -> localCount > 0 ? old : null);
    }
  }

  String state() {
    synchronized (this) {
      localCount += 0;
      return List.of(stock, scores, orders, Arrays.toString(seats), cart.items, cart.total)
          + " "
          + List.of(coupons.size(), visits, motto, counts, nextId, tickets, tokens, status, busy);
    }
  }
}
