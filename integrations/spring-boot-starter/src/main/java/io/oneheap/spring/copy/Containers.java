package io.oneheap.spring.copy;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.Modifier;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What holds for collections and maps of any class. */
final class Containers {
  private Containers() {}

  static boolean isContainer(@Nullable Object object) {
    return object instanceof Collection || object instanceof Map;
  }

  /** Returns whether the class is, or extends, a concrete collection or map of the JDK. */
  static boolean isJdkContainer(Class<?> type) {
    Class<?> base = jdkBase(type);
    return (Collection.class.isAssignableFrom(base) || Map.class.isAssignableFrom(base))
        && !Modifier.isAbstract(base.getModifiers());
  }

  /**
   * None of the JDK's read-only containers is public. The agent's synchronized ones are proxies.
   */
  static boolean isOpenToChange(Class<?> type) {
    Class<?> base = jdkBase(type);
    return base == Proxy.class
        || base.getName().startsWith("java.util.Collections$Synchronized")
        || (isJdkContainer(base) && Modifier.isPublic(base.getModifiers()));
  }

  private static Class<?> jdkBase(Class<?> type) {
    return Shapes.isJdk(type) ? type : jdkBase(requireNonNull(type.getSuperclass()));
  }

  /** Returns whether the JDK places this object's contents by their hash or their order. */
  static boolean isKeyed(@Nullable Object object) {
    return (object instanceof Set || object instanceof Map) && isJdkContainer(object.getClass());
  }

  static boolean findsItsKeys(Object keyed) {
    Set<?> keys = keyed instanceof Map<?, ?> map ? map.keySet() : (Set<?>) keyed;
    return keys.stream().allMatch(keys::contains);
  }

  /** Returns a collection's elements, or a map's keys and values in turn. */
  static @Nullable Object[] contents(Object container) {
    if (container instanceof Map<?, ?> map) {
      List<@Nullable Object> parts = new ArrayList<>(2 * map.size());
      map.forEach((key, value) -> Collections.addAll(parts, key, value));
      return parts.toArray();
    }
    return ((Collection<?>) container).toArray();
  }
}
