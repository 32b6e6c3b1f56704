package check;

import io.oneheap.Heap;
import io.oneheap.HeapException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Platform threads and virtual threads each add to a cart of their own. Now and then a virtual
 * thread computes, and keeps the only carrier. No platform thread need wait for that.
 */
public class Carts {
  static final class Cart {
    int items;

    synchronized void add() {
      items++;
    }

    synchronized int items() {
      return items;
    }
  }

  static final AtomicLong longestMillis = new AtomicLong();
  static final List<Thread> platformThreads = new ArrayList<>();
  static final Map<String, Integer> blocked = new ConcurrentHashMap<>();
  static final Map<String, Integer> thrown = new ConcurrentHashMap<>();

  static void shop(Cart cart, AtomicLong longest) {
    while (true) {
      long start = System.nanoTime();
      try {
        cart.add();
        cart.items();
      } catch (HeapException e) {
        thrown.merge(e.getClass().getSimpleName(), 1, Integer::sum);
      }
      longest.accumulateAndGet((System.nanoTime() - start) / 1_000_000, Math::max);
    }
  }

  /** It takes a few milliseconds, or 6 s if it has met the race. That only saves time. */
  static void compute() {
    spin(5);
    for (Thread thread : platformThreads) {
      for (int millis = 0; thread.getState() == Thread.State.BLOCKED; millis++) {
        spin(1);
        if (millis == 200) {
          spin(5800);
          Thread.getAllStackTraces().forEach(Carts::countIfBlocked);
          return;
        }
      }
    }
  }

  static void countIfBlocked(Thread thread, StackTraceElement[] stack) {
    if (thread.getState() == Thread.State.BLOCKED && stack.length > 0) {
      blocked.merge(
          thread.getName().replaceAll("-[0-9]+$", "") + " at " + stack[0], 1, Integer::sum);
    }
  }

  static void spin(int millis) {
    for (long end = System.nanoTime() + millis * 1_000_000L; System.nanoTime() < end; ) {
      Thread.onSpinWait();
    }
  }

  /** The cases are compiled for JDK 17 too. */
  static ThreadFactory virtualThreads() throws ReflectiveOperationException {
    Object builder = Thread.class.getMethod("ofVirtual").invoke(null);
    return (ThreadFactory)
        Class.forName("java.lang.Thread$Builder").getMethod("factory").invoke(builder);
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Heap heap = Heap.connect();
          ThreadFactory virtual = virtualThreads();
          List<Thread> all = new ArrayList<>();
          for (int i = 0; i < 200; i++) {
            Cart cart = heap.root("platform " + i, Cart::new);
            platformThreads.add(new Thread(() -> shop(cart, longestMillis)));
          }
          for (int i = 0; i < Integer.parseInt(args[0]); i++) {
            Cart cart = heap.root("virtual " + i, Cart::new);
            all.add(virtual.newThread(() -> shop(cart, new AtomicLong())));
          }
          all.addAll(platformThreads);
          all.forEach(Thread::start);
          Thread.sleep(5000);
          longestMillis.set(0);
          long end = Kit.after(Integer.parseInt(args[1]));
          while (System.nanoTime() < end && longestMillis.get() < 3000) {
            Thread.sleep(10);
            Thread computing = virtual.newThread(Carts::compute);
            long start = System.nanoTime();
            computing.start();
            computing.join();
            Thread.sleep((System.nanoTime() - start) / 2_000_000_000 * 1000); // Stalled calls end.
          }
          Kit.say("longest " + longestMillis + " ms, blocked " + blocked + ", thrown " + thrown);
          Kit.expect("no platform thread's call takes 3 s", longestMillis.get() < 3000);
        });
  }
}
