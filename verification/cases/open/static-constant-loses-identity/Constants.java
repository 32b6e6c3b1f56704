package check;

import static check.Kit.expect;
import static check.Kit.root;
import static check.Kit.say;

import io.oneheap.HeapException;
import java.io.Serializable;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** The program that {@code run} starts. */
public class Constants {
  /** A null object. */
  static final class Customer {
    static final Customer NOBODY = new Customer("nobody");
    final String name;

    Customer(String name) {
      this.name = name;
    }
  }

  /** A state with no fields. Kotlin compiles `object Free : State` to this. */
  static final class Free {
    static final Free INSTANCE = new Free();

    private Free() {}
  }

  /** Constants that keep their identity through Java serialization. */
  static final class Fare implements Serializable {
    static final Fare ADULT = new Fare("adult"), CHILD = new Fare("child");
    static final Map<Fare, Integer> PRICES = Map.of(ADULT, 40, CHILD, 20);
    final String code;

    private Fare(String code) {
      this.code = code;
    }

    private Object readResolve() {
      return code.equals("adult") ? ADULT : CHILD;
    }
  }

  static final Object UNSET = new Object();

  static class Slot {
    Object value;
  }

  static final Map<String, Slot> SLOTS = new HashMap<>();

  static void check(
      List<String> steps, String what, Supplier<Object> make, Predicate<Object> holds) {
    Slot slot = SLOTS.computeIfAbsent(what, name -> root(name, Slot::new));
    try {
      synchronized (slot) {
        if (steps.contains("write")) {
          slot.value = make.get();
        }
        if (steps.contains("read") && slot.value != null) {
          expect(what, holds.test(slot.value));
        }
      }
    } catch (HeapException told) {
      say("refused: " + told.getMessage());
    }
  }

  @SuppressWarnings("unchecked")
  public static void main(String[] args) {
    Kit.main(
        () -> {
          List<String> steps = List.of(args);
          check(
              steps,
              "a free seat's holder is Customer.NOBODY",
              () -> Customer.NOBODY,
              holder -> holder == Customer.NOBODY);
          check(steps, "a state equals Free.INSTANCE", () -> Free.INSTANCE, Free.INSTANCE::equals);
          check(
              steps,
              "a child's fare has its price",
              () -> Fare.CHILD,
              fare -> Fare.PRICES.getOrDefault(fare, 0) == 20);
          check(
              steps,
              "a set of fares contains Fare.ADULT",
              () -> new HashSet<>(Set.of(Fare.ADULT)),
              set -> ((Set<?>) set).contains(Fare.ADULT));
          check(
              steps,
              "an atomic that holds UNSET can be set",
              () -> new AtomicReference<>(UNSET),
              cell -> ((AtomicReference<Object>) cell).compareAndSet(UNSET, "set"));
        });
  }
}
