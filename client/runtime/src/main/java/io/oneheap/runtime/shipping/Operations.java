package io.oneheap.runtime.shipping;

import static java.util.Objects.requireNonNull;

import io.oneheap.node.object.Handle;
import io.oneheap.runtime.monitors.Unwinding;
import io.oneheap.runtime.spi.Kind;
import io.oneheap.runtime.types.Kinds;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Ships single calls on atomics and concurrent maps, which take their locks inside the runtime.
 * They have one twin, which makes the call again on the holder. Not for programs.
 */
public final class Operations {
  /** The name of that twin, here and on the wire. */
  static final String TWIN = "perform";

  /** A {@link Kind} whose instances have such calls. */
  public interface Performer {
    /** Makes the call. The thread holds the lock that it was offered on. */
    @Nullable Object perform(
        Object target, String method, @Nullable Object first, @Nullable Object second);
  }

  /** Whether a call can be shipped depends mostly on its function, so each has its own site. */
  private static final ClassValue<Site> BY_LAST_ARGUMENT =
      new ClassValue<>() {
        @Override
        protected Site computeValue(Class<?> type) {
          return new Site(Operations.class, TWIN);
        }
      };

  /** For each class that stands for a node's own map, what gives this node's. */
  private static final Map<Class<?>, UnaryOperator<Object>> LOCAL_MAPS = new ConcurrentHashMap<>();

  private Operations() {}

  /** Lets an instance of this class be offered in place of a map that is not shared itself. */
  public static <T> void standsForMap(Class<T> type, Function<T, ConcurrentMap<?, ?>> map) {
    LOCAL_MAPS.put(type, target -> map.apply(type.cast(target)));
  }

  /** Tells whether an operation's target only stands for a map. */
  static boolean isOnLocalMap(Locals inputs) {
    return LOCAL_MAPS.containsKey(requireNonNull(inputs.values.get(0)).getClass());
  }

  /**
   * Offers a call on a lock that {@link Offers#isWorthOffering}. Returns its result as the only
   * output, or null if it is to run in place.
   */
  public static @Nullable Locals offer(
      Handle lock, Object target, String method, @Nullable Object... arguments) {
    Locals inputs = Locals.empty().add(target).add(method);
    Object last = target;
    for (Object argument : arguments) {
      inputs.add(argument);
      last = argument != null ? argument : last;
    }
    Site site = BY_LAST_ARGUMENT.get(last.getClass());
    try {
      return Offers.offer(lock, site, inputs);
    } catch (Throwable e) {
      throw Unwinding.<RuntimeException>unchecked(
          e); // A function that Kotlin compiled may throw anything.
    }
  }

  @SuppressWarnings("unchecked")
  static Locals perform(Locals inputs) {
    Object offered = requireNonNull(inputs.nextObject());
    Object target = LOCAL_MAPS.getOrDefault(offered.getClass(), same -> same).apply(offered);
    String method = (String) requireNonNull(inputs.nextObject());
    Object first = inputs.nextObject();
    Object second = inputs.nextObject();
    if (!(target instanceof ConcurrentMap)) {
      Object kind = Kinds.of(target.getClass());
      if (!(kind instanceof Performer)) {
        Traps.trap("uses a map that this node has not opened");
      }
      return Locals.empty().add(((Performer) kind).perform(target, method, first, second));
    }
    ConcurrentMap<Object, Object> map = (ConcurrentMap<Object, Object>) target;
    Object key = requireNonNull(first);
    Object last = requireNonNull(inputs.values.get(inputs.values.size() - 1));
    BiFunction<Object, Object, Object> function = (BiFunction<Object, Object, Object>) last;
    return Locals.empty()
        .add(
            switch (method) {
              case "merge" -> map.merge(key, requireNonNull(second), function);
              case "compute" -> map.compute(key, function);
              default -> throw new IllegalArgumentException("No such operation: " + method);
            });
  }
}
