package io.oneheap.systemtests.shipping;

import io.oneheap.Heap;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.locks.ReentrantLock;

/** The shared state that the {@link Bodies} work on. Its monitor is the hot lock. */
final class Coach {
  /** What uses this stays in place, and so brings its lock. */
  static int localCount;

  record Hold(String customer, int seat) {}

  /** Counts its runs in a basket, whose lock no test keeps hot. */
  record Remind(Basket basket) implements Runnable {
    @Override
    public void run() {
      synchronized (basket) {
        basket.reminders++;
      }
    }
  }

  static final class Basket {
    final List<Object> items = new ArrayList<>();
    BigDecimal total = BigDecimal.ZERO;
    int step;
    int reminders;
  }

  static final class SoldOut extends RuntimeException {
    private static final long serialVersionUID = 1;

    @SuppressWarnings("serial")
    final Object detail;

    SoldOut(Object detail) {
      super("sold out");
      this.detail = detail;
    }
  }

  final Basket basket = new Basket();
  final Basket reminded = new Basket();
  final ReentrantLock lock = new ReentrantLock();
  final Map<Integer, Hold> holds = new HashMap<>();
  final Map<Object, String> notes = new HashMap<>();
  final Map<String, Hold> byReference = new ConcurrentHashMap<>();
  final List<Future<?>> expiries = new ArrayList<>();
  Object latest;
  int taken;

  Hold take(String customer) {
    Hold hold = new Hold(customer, taken++);
    holds.put(hold.seat, hold);
    return hold;
  }

  int takeAny() {
    return take("anyone").seat;
  }

  /** A helper that stands between a body and the heap. */
  void change(Heap heap, Runnable body) {
    heap.atomically(List.of(this), body);
  }

  void fetchLocks() {
    synchronized (this) {
      localCount++;
      lock.lock();
      lock.unlock();
    }
  }

  String state() {
    synchronized (this) {
      localCount += 0;
      synchronized (basket) {
        return List.of(holds, notes.size(), new TreeMap<>(byReference), taken, basket.step)
            + " "
            + List.of(basket.items, basket.total, expiries.stream().map(Future::isDone).toList());
      }
    }
  }
}
