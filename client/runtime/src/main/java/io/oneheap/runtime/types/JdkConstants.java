package io.oneheap.runtime.types;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The values that a JDK class keeps in public fields of its own, such as {@code Instant.MAX}, or in
 * a cache, such as {@code BigDecimal.valueOf(5)}.
 */
public final class JdkConstants {
  private static final String CACHED = "cached";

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

  private static final ClassValue<Object[]> ALL =
      new ClassValue<>() {
        @Override
        protected Object[] computeValue(Class<?> type) {
          return BY_NAME.get(type).values().toArray();
        }
      };

  private JdkConstants() {}

  /** Returns the name of the field or the cache that holds this very instance, or null. */
  public static @Nullable String nameOf(Object value) {
    for (Map.Entry<String, Object> constant : BY_NAME.get(value.getClass()).entrySet()) {
      if (constant.getValue() == value) {
        return constant.getKey();
      }
    }
    return cachedEqualTo(value) == value ? CACHED : null;
  }

  /** Returns the constant that equals a value, or null. */
  public static @Nullable Object equalTo(Object value) {
    for (Object constant : ALL.get(value.getClass())) {
      if (constant.equals(value)) {
        return constant;
      }
    }
    return cachedEqualTo(value);
  }

  private static @Nullable Object cachedEqualTo(Object value) {
    Object made = fromFactory(value);
    return made != null && made.equals(value) && made == fromFactory(value) ? made : null;
  }

  /** No JDK caches a number of three digits. */
  private static @Nullable Object fromFactory(Object value) {
    if (value instanceof BigDecimal number && number.precision() < 3) {
      return BigDecimal.valueOf(number.unscaledValue().longValue(), number.scale());
    } else if (value instanceof BigInteger number && number.bitLength() < Byte.SIZE) {
      return BigInteger.valueOf(number.longValue());
    }
    return value instanceof Locale locale ? Locale.forLanguageTag(locale.toLanguageTag()) : null;
  }

  /** Returns this JVM's own instance, or the copy if its version of Java has none. */
  public static Object named(String name, Object copy) {
    Object own = name.equals(CACHED) ? cachedEqualTo(copy) : BY_NAME.get(copy.getClass()).get(name);
    return own != null ? own : copy;
  }

  private static Object valueOf(Field field) {
    try {
      return field.get(null);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("Cannot read " + field, e);
    }
  }
}
