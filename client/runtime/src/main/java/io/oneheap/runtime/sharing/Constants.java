package io.oneheap.runtime.sharing;

import static java.util.Objects.requireNonNull;

import io.oneheap.runtime.jvm.HashHeaders;
import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.jvm.OtherVersion;
import io.oneheap.runtime.spi.Catalog;
import io.oneheap.runtime.spi.ExecutorThread;
import io.oneheap.runtime.spi.ValueKind;
import io.oneheap.runtime.spi.Woven;
import io.oneheap.runtime.types.Kinds;
import io.oneheap.runtime.types.WovenFields;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Objects that their class compares with one of its static fields: a container's marker for an
 * empty cell, or a singleton with no state and a {@code readResolve}. Statics are per node, so each
 * travels as the name of that field. Not for programs.
 */
public final class Constants implements ValueKind, Catalog {
  public static final Constants KIND = new Constants();

  /** Replaced, never changed. */
  private static volatile IdentityHashMap<Object, Field> known = new IdentityHashMap<>();

  /** By field name. The first use of a class notes its constants, and its superclasses'. */
  private static final ClassValue<Map<String, Object>> DECLARED =
      new ClassValue<>() {
        @Override
        protected Map<String, Object> computeValue(Class<?> type) {
          if (!type.isAnnotationPresent(Woven.class)) {
            return Map.of();
          }
          get(type.getSuperclass());
          Map<String, Object> constants = new HashMap<>();
          for (Field field : type.getDeclaredFields()) {
            Object value = isConstant(field) ? valueOf(field) : null;
            if (value != null && !Shared.isSlotValue(value) && hasNoFields(value.getClass())) {
              constants.put(field.getName(), value);
              add(value, field);
            }
          }
          return constants;
        }
      };

  private Constants() {}

  /** Precedes any use of a class's shared instances. */
  public static void note(Class<?> type) {
    DECLARED.get(type);
  }

  /** Returns a constant's name, which is the same on every node, or null for any other object. */
  public static @Nullable String nameOf(Object value) {
    return contain(value) ? Arrays.toString(KIND.parts(value)) : StaticConstants.nameOf(value);
  }

  public static boolean contain(Object value) {
    note(value.getClass());
    return !known.isEmpty() && !HashHeaders.isUnhashed(value) && known.containsKey(value);
  }

  private static synchronized void add(Object value, Field field) {
    IdentityHashMap<Object, Field> grown = new IdentityHashMap<>(known);
    grown.putIfAbsent(value, field);
    known = grown;
  }

  private static boolean isConstant(Field field) {
    Class<?> declarer = field.getDeclaringClass();
    if (!Modifier.isStatic(field.getModifiers()) || !Modifier.isFinal(field.getModifiers())) {
      return false;
    } else if (field.getType() == Object.class) {
      return WovenFields.isContainer(declarer);
    }
    return field.getType() == declarer
        && Arrays.stream(declarer.getDeclaredMethods())
            .anyMatch(method -> method.getName().equals("readResolve"));
  }

  private static boolean hasNoFields(Class<?> type) {
    return !type.isArray()
        && Arrays.stream(type.getDeclaredFields())
            .allMatch(field -> Modifier.isStatic(field.getModifiers()) || field.isSynthetic())
        && (type == Object.class || hasOnlyFinalFields(type.getSuperclass()));
  }

  private static boolean hasOnlyFinalFields(@Nullable Class<?> type) {
    return type == null
        || (Arrays.stream(type.getDeclaredFields())
                .map(Field::getModifiers)
                .allMatch(
                    each ->
                        Modifier.isStatic(each)
                            || Modifier.isFinal(each)
                            || Modifier.isTransient(each))
            && hasOnlyFinalFields(type.getSuperclass()));
  }

  static @Nullable Object valueOf(Field field) {
    ExecutorThread.using(field.getDeclaringClass());
    try {
      field.setAccessible(true);
      return field.get(null);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("Cannot read " + field, e);
    }
  }

  @Override
  public String name() {
    return "static field";
  }

  @Override
  public @Nullable ValueKind valueKindNamed(String name) {
    return name.equals(name()) ? this : null;
  }

  @Override
  public @Nullable Object[] parts(Object value) {
    Field field = requireNonNull(known.get(value));
    return new Object[] {Kinds.heapNameOf(field.getDeclaringClass()), field.getName()};
  }

  @Override
  public Object make(@Nullable Object[] parts) {
    Class<?> declarer = Installation.get().load((String) requireNonNull(parts[0]));
    Object value = DECLARED.get(declarer).get(parts[1]);
    if (value == null) {
      throw OtherVersion.refusal(
          "The heap holds the constant %s.%s, which this node lacks. Add its package to the agent's packages= option, or deploy the version that has it."
              .formatted(parts[0], parts[1]));
    }
    return value;
  }
}
