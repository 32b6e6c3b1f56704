package io.oneheap.runtime.types;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The values that a JDK class keeps in public fields of its own, such as {@code Instant.MAX}. */
public final class JdkConstants {
  private static final ClassValue<Map<String, Object>> BY_NAME =
      new ClassValue<>() {
        @Override
        protected Map<String, Object> computeValue(Class<?> type) {
          Map<String, Object> constants = new HashMap<>();
          if (type.getName().startsWith("java.") && !type.isEnum()) {
            for (Field field : type.getFields()) {
              if (field.getType() == type && Modifier.isStatic(field.getModifiers())) {
                constants.put(field.getName(), valueOf(field));
              }
            }
          }
          return constants;
        }
      };

  private JdkConstants() {}

  /** Returns the name of the field that holds this very instance, or null. */
  public static @Nullable String nameOf(Object value) {
    for (Map.Entry<String, Object> constant : BY_NAME.get(value.getClass()).entrySet()) {
      if (constant.getValue() == value) {
        return constant.getKey();
      }
    }
    return null;
  }

  /** Returns the constant that equals a value, or null. */
  public static @Nullable Object equalTo(Object value) {
    for (Object constant : BY_NAME.get(value.getClass()).values()) {
      if (constant.equals(value)) {
        return constant;
      }
    }
    return null;
  }

  /** Returns this JVM's own instance, or the copy if its version of Java has none. */
  public static Object named(String name, Object copy) {
    return BY_NAME.get(copy.getClass()).getOrDefault(name, copy);
  }

  private static Object valueOf(Field field) {
    try {
      return field.get(null);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("Cannot read " + field, e);
    }
  }
}
