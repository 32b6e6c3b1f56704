package check;

import static check.Kit.expect;
import static check.Kit.outcome;
import static check.Kit.root;
import static check.Kit.say;

import io.oneheap.HeapException;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** The program that {@code run} starts. */
public class Values {
  static class Booking {
    Long id = 4711L;
    String code = "LARK-4711";
    UUID token = UUID.randomUUID();
    BigDecimal discount = BigDecimal.ZERO;
    Instant expiry = Instant.MAX;
    Locale locale = Locale.UK;
    List<Long> others = new ArrayList<>(List.of(id, 4712L));
  }

  static void check(String what, Callable<Boolean> holds) throws Exception {
    try {
      expect(what, holds.call());
    } catch (HeapException told) {
      say("refused: " + told.getMessage());
    }
  }

  /** Tells whether a second thread of this JVM is kept out while the first is inside. */
  static boolean excludes(Supplier<Object> monitor) throws Exception {
    synchronized (monitor.get()) {
      Object second =
          outcome(
              1,
              () -> {
                synchronized (monitor.get()) {
                  return "entered";
                }
              });
      return !second.equals("entered");
    }
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Map<String, Booking> bookings = root("bookings", ConcurrentHashMap::new);
          for (String name : List.of("a", "b", "c", "d")) {
            if (List.of(args).contains("write")) {
              check("the store returns", () -> bookings.put(name, new Booking()) == null);
            }
          }
          if (!List.of(args).contains("read") || bookings.isEmpty()) {
            return;
          }
          Booking a = bookings.get("a"),
              b = bookings.get("b"),
              c = bookings.get("c"),
              d = bookings.get("d");
          check("a Long is == to itself", () -> a.id == a.id);
          check(
              "a Long is == to where it was copied",
              () -> a.others.stream().anyMatch(id -> id == a.id));
          check("BigDecimal.ZERO stays itself", () -> a.discount == BigDecimal.ZERO);
          check("Instant.MAX stays itself", () -> a.expiry == Instant.MAX);
          check("Locale.UK stays itself", () -> a.locale == Locale.UK);
          check("the monitor of a String field excludes", () -> excludes(() -> b.code));
          check("the monitor of a Long field excludes", () -> excludes(() -> c.id));
          check("the monitor of a UUID field excludes", () -> excludes(() -> d.token));
        });
  }
}
