package check;

import static check.Kit.expect;
import static check.Kit.root;
import static check.Kit.say;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.oneheap.HeapException;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicStampedReference;
import java.util.function.Predicate;

/**
 * Each check reads one unchanged String field twice, and gives both readings to code that compares
 * by identity.
 */
public class Strings {
  static class Order {
    String state = "OPEN";
    String code = "LARK-" + System.nanoTime();
    String address =
        "Flat 3, 12 Lark Lane, Liverpool L17 8US, United Kingdom"; // Under 64 bytes, an object
    // keeps its strings.
  }

  static Map<Integer, Order> orders;
  static int used;

  /** Each check has an order of its own, since one that is read often behaves differently. */
  static void check(String what, Predicate<Order> holds) {
    try {
      expect(what, holds.test(orders.get(used++)));
    } catch (HeapException told) {
      say("refused: " + told.getMessage());
    }
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          orders = root("orders", ConcurrentHashMap::new);
          if (orders.isEmpty()) {
            for (int i = 0; i < 10; i++) {
              orders.put(i, new Order());
            }
          }
          if (args[0].equals("write")) {
            return;
          }
          check(
              "the program's own == holds",
              order -> order.state == order.state && order.state == "OPEN");
          check(
              "an unshared AtomicReference moves on from the state that it was given",
              order -> new AtomicReference<>(order.state).compareAndSet(order.state, "PAID"));
          check(
              "an unshared AtomicReference moves on from the stored literal",
              order -> new AtomicReference<>(order.state).compareAndSet("OPEN", "PAID"));
          check(
              "an AtomicStampedReference moves on",
              order ->
                  new AtomicStampedReference<>(order.state, 0)
                      .compareAndSet(order.state, "PAID", 0, 1));
          check(
              "an IdentityHashMap finds its key",
              order -> {
                Map<String, Integer> seen = new IdentityHashMap<>();
                seen.put(order.code, 1);
                return seen.containsKey(order.code);
              });
          check(
              "a Guava cache with weak keys finds its key",
              order -> {
                Cache<String, Integer> cache = CacheBuilder.newBuilder().weakKeys().build();
                cache.put(order.code, 1);
                return cache.getIfPresent(order.code) != null;
              });
          check(
              "a WeakHashMap keeps a key that the order still has",
              order -> {
                Map<String, Integer> notes = new WeakHashMap<>();
                notes.put(order.code, 1);
                System.gc();
                return notes.containsKey(order.code);
              });
        });
  }
}
