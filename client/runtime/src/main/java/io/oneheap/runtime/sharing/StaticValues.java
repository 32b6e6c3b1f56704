package io.oneheap.runtime.sharing;

import io.oneheap.UnshareableException;
import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.jvm.JdkInternals;
import io.oneheap.runtime.types.JdkConstants;
import java.lang.reflect.Field;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Names the decimals, UUIDs and the like that a static initializer leaves in its class's fields, a
 * library's too. One JVM has each once. Each node makes its own, so numbers would tell them apart.
 * Not for programs.
 */
public final class StaticValues {
  /** By the class whose initializer is running. One that has failed stays, and is not used. */
  private static final Map<Class<?>, StaticValues> OPEN = new ConcurrentHashMap<>();

  private final Class<?> declarer;

  /** Tells equal values of one field apart. Their places would not: a Map.of has no one order. */
  private final Map<String, Integer> counts = new HashMap<>();

  private StaticValues(Class<?> declarer) {
    this.declarer = declarer;
  }

  /** Starts a static initializer. */
  public static void begin(Class<?> declarer) {
    if (Installation.exists()) {
      OPEN.put(declarer, new StaticValues(declarer));
    }
  }

  /** Precedes its store to a field. */
  static void note(Object held, Class<?> declarer, String field) {
    StaticValues open = OPEN.get(declarer);
    if (open != null) {
      open.name(held, field, true);
    }
  }

  /** Precedes its return. */
  public static void end(Class<?> declarer) {
    StaticValues open = OPEN.remove(declarer);
    if (open != null) {
      open.nameTheRest();
    }
  }

  /** Precedes a store to the heap, which an initializer may make before it ends. */
  static void catchUp() {
    for (StaticValues open : OPEN.values()) {
      if (InitializerEffects.threadIn(open.declarer) == Thread.currentThread()) {
        open.nameTheRest();
      }
    }
  }

  private void nameTheRest() {
    for (Field field : HeldValues.staticFields(declarer)) {
      name(JdkInternals.peekStatic(field), field.getName(), false);
    }
  }

  /** A value may need a second name, since classes run in another order on another node. */
  private void name(@Nullable Object held, String field, boolean evenIfNamed) {
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>(2));
    for (Object value : HeldValues.in(held, declarer)) {
      if (JdkConstants.nameOf(value) == null
          && (evenIfNamed || !ConstantValues.hasName(value))
          && !(ConstantValues.hasName(value) && seen.contains(value))
          && !ValueInstances.hasBeenInHeap(value)) {
        String group = field + "[" + value.hashCode() + "]";
        ConstantValues.note(value, declarer, group + counts.merge(group, 1, Integer::sum));
        seen.add(value);
      }
    }
  }

  /**
   * Precedes the failure of a compare-and-set. Where each node has put a value of its own in a
   * static field later on, one JVM might have had one or two.
   */
  @SuppressWarnings("ReferenceEquality")
  public static void requireKnownToDiffer(Object held, Object expected) {
    if (!HeldValues.isOne(held)
        || !held.equals(expected)
        || !ValueInstances.isFromElsewhere(held)
        || ValueInstances.isFromElsewhere(expected)
        || ConstantValues.hasName(expected)
        || JdkConstants.nameOf(expected) != null) {
      return;
    }
    Installation installation = Installation.get();
    for (Class<?> type : installation.rewriter().loadedClasses()) {
      if (installation.packages().contain(type) && !type.isArray()) {
        for (Field field : HeldValues.staticFields(type)) {
          Object inField = JdkInternals.peekStatic(field);
          if (HeldValues.in(inField, type).stream().anyMatch(value -> value == expected)) {
            throw cannotTell(expected, field);
          }
        }
      }
    }
  }

  private static UnshareableException cannotTell(Object expected, Field field) {
    return new UnshareableException(
        ("Cannot tell whether the stored %s, which another JVM made, is the one in %s.%s. Each"
                + " node has its own statics, and this one got that value after its class's"
                + " initializer. Make it in the initializer, get it from heap.root, or pass"
                + " compareAndSet the value that you read. Nothing was changed.")
            .formatted(
                expected.getClass().getSimpleName(),
                field.getDeclaringClass().getName(),
                field.getName()));
  }
}
