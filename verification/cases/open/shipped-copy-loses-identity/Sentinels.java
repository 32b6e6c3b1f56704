package check;

import io.oneheap.Heap;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;

/**
 * Sections that take or hand back an unshared constant or input, which the program knows by its
 * identity.
 */
public final class Sentinels {
  static final class Desk {
    long calls;
  }

  enum Plan {
    FREE(new BigDecimal("0.00"));

    final BigDecimal fee;

    Plan(BigDecimal fee) {
      this.fee = fee;
    }
  }

  static final Long NOT_FOUND = -1000L;
  static final BigDecimal NO_PRICE = new BigDecimal("-1");
  static final List<BigDecimal> PRICES = List.of(new BigDecimal("1.50"), NO_PRICE);
  static final Comparator<String> SHORTEST = Comparator.comparingInt(String::length);
  static int turns;

  static final Map<String, Function<Desk, Object>> CALLS =
      Map.of(
          "a boxed constant comes back as itself",
              desk -> {
                Long found;
                synchronized (desk) {
                  desk.calls++;
                  found = NOT_FOUND;
                }
                return found == NOT_FOUND;
              },
          "a boxed input comes back as itself",
              desk -> {
                Long fallback = 1000 + (long) turns, found;
                synchronized (desk) {
                  desk.calls++;
                  found = fallback;
                }
                return found == fallback;
              },
          "a constant from a constant list comes back as itself",
              desk -> {
                BigDecimal price;
                synchronized (desk) {
                  desk.calls++;
                  price = PRICES.get(1);
                }
                return price == NO_PRICE;
              },
          "an enum's field comes back as itself",
              desk -> {
                BigDecimal fee;
                synchronized (desk) {
                  desk.calls++;
                  fee = Plan.FREE.fee;
                }
                return fee == Plan.FREE.fee;
              },
          "a constant of the JDK comes back as itself",
              desk -> {
                Instant expiry;
                synchronized (desk) {
                  desk.calls++;
                  expiry = Instant.MAX;
                }
                return expiry == Instant.MAX;
              },
          "a comparator that is passed in is the constant",
              desk -> {
                Comparator<String> order = SHORTEST;
                synchronized (desk) {
                  desk.calls++;
                  return order == SHORTEST;
                }
              },
          "a comparator that is passed in equals the constant",
              desk -> {
                Comparator<String> order = SHORTEST;
                synchronized (desk) {
                  desk.calls++;
                  return SHORTEST.equals(order);
                }
              },
          "an interned string is the one to lock",
              desk -> {
                String user = "user-" + System.nanoTime(), lock;
                Set<String> locks = Collections.newSetFromMap(new IdentityHashMap<>());
                locks.add(new String(user).intern());
                synchronized (desk) {
                  desk.calls++;
                  lock = user.intern();
                }
                return locks.contains(lock);
              });

  /**
   * Its section counts on a static, so it stays in place and keeps bringing the lock to its node.
   */
  static void hold(AtomicReference<Desk> open) throws InterruptedException {
    for (int turn = 0; ; turn++) {
      Desk desk = open.get();
      for (int twice = 0; twice < 2; twice++) {
        synchronized (desk) {
          turns++;
        }
      }
      if (turn == 10) {
        Kit.say("holding");
      }
      Thread.sleep(2);
    }
  }

  /** Each call must give on the hot shared desk what it gives on an unshared one. */
  static void compare(AtomicReference<Desk> open) throws InterruptedException {
    for (var call : new TreeMap<>(CALLS).entrySet()) {
      Desk desk =
          new Desk(); // A lock with only one caller soon stays with it, so each call has its own.
      open.set(desk);
      Thread.sleep(50);
      Object expected = call.getValue().apply(new Desk()), other = null;
      long before = Heap.connect().statistics().sectionsShipped();
      int differed = 0;
      for (int round = 0; round < 60; round++) {
        Object got = call.getValue().apply(desk);
        if (!expected.equals(got)) {
          differed++;
          other = got;
        }
        Thread.sleep(8);
      }
      long shipped = Heap.connect().statistics().sectionsShipped() - before;
      Kit.say(
          "  "
              + shipped
              + " of 60 shipped"
              + (differed == 0 ? "" : ", and " + differed + " gave " + other + " for " + expected));
      Kit.expect(call.getKey(), differed == 0);
    }
  }

  public static void main(String[] arguments) {
    Kit.main(
        () -> {
          Plan.values();
          AtomicReference<Desk> open =
              Kit.root(arguments[1], () -> new AtomicReference<>(new Desk()));
          if (arguments[0].equals("hold")) {
            hold(open);
          } else {
            compare(open);
          }
        });
  }
}
