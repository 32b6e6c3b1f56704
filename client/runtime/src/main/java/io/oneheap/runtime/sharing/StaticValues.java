package io.oneheap.runtime.sharing;

import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.jvm.JdkInternals;
import io.oneheap.runtime.spi.Shareable;
import io.oneheap.runtime.types.JdkConstants;
import io.oneheap.runtime.types.JoinedHeap;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Names the decimals, UUIDs and the like that a static field holds at any depth, a library's too.
 * One JVM has each once. Each node makes its own, so numbers would tell them apart. Not for
 * programs.
 */
public final class StaticValues {
  private static final Set<Class<?>> TYPES =
      Set.of(BigDecimal.class, BigInteger.class, UUID.class, URI.class, Locale.class);

  private static final int MOST_PARTS = 2048;

  private static final ClassValue<List<Field>> REFERENCE_FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          if (type == Object.class) {
            return List.of();
          }
          List<Field> fields = new ArrayList<>(get(type.getSuperclass()));
          try {
            for (Field field : type.getDeclaredFields()) {
              if (!Modifier.isStatic(field.getModifiers()) && !field.getType().isPrimitive()) {
                fields.add(field);
              }
            }
          } catch (LinkageError absent) {
            return List.of(); // A field's class is in a library that the program does without.
          }
          return fields;
        }
      };

  private final Class<?> declarer;

  /** Not a set, which would give each part an identity hash before the heap could choose one. */
  private final List<Object> parts = new ArrayList<>();

  private StaticValues(Class<?> declarer) {
    this.declarer = declarer;
  }

  /** Precedes a static initializer's store. It runs none of the program's code. */
  public static void note(@Nullable Object held, Class<?> declarer, String field) {
    if (!Installation.exists()) {
      return;
    }
    Map<Object, Integer> counts = new HashMap<>();
    for (Object part : new StaticValues(declarer).partsOf(held)) {
      if (TYPES.contains(part.getClass())
          && JdkConstants.nameOf(part) == null
          && !ValueInstances.hasBeenInHeap(part)) {
        // Not its place, since the order of a Map.of differs between JVMs.
        int count = counts.merge(part, 1, Integer::sum);
        ConstantValues.note(part, declarer, field + "[" + part.hashCode() + "]" + count);
      }
    }
  }

  private List<Object> partsOf(@Nullable Object held) {
    add(held);
    for (int i = 0; i < parts.size(); i++) {
      Object part = parts.get(i);
      if (part instanceof Object[] array) {
        Arrays.stream(array).limit(MOST_PARTS).forEach(this::add);
      } else if (!TYPES.contains(part.getClass())) {
        for (Field field : REFERENCE_FIELDS.get(part.getClass())) {
          add(JdkInternals.get(part, field));
        }
      }
    }
    return parts;
  }

  private void add(@Nullable Object part) {
    if (part == null || parts.size() == MOST_PARTS || !isOrMayHoldValue(part)) {
      return;
    }
    for (Object known : parts) {
      if (known == part) {
        return;
      }
    }
    if (!JoinedHeap.exists() || Shared.handleOf(part) == null) {
      parts.add(part);
    }
  }

  /** Leaves out another package's services, such as a logger or an executor. */
  private boolean isOrMayHoldValue(Object part) {
    return TYPES.contains(part.getClass())
        || part instanceof Object[]
        || part instanceof Shareable
        || part instanceof Record
        || part instanceof Collection
        || part instanceof Map
        || part instanceof Map.Entry
        || part instanceof Optional
        || part.getClass().getPackageName().equals(declarer.getPackageName());
  }
}
