package io.oneheap.runtime.sharing;

import io.oneheap.runtime.spi.ArrayView;
import io.oneheap.runtime.spi.KindWithFields;
import io.oneheap.runtime.spi.ValueKind;
import io.oneheap.runtime.types.Kinds;
import io.oneheap.runtime.types.SessionValues;
import java.lang.reflect.Array;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells whether an object is immutable all the way down. A constant's shared parts are exempt. */
public final class Immutability {
  private static final Class<?> ARRAY_AS_LIST = Arrays.asList().getClass();

  /** They keep their elements in arrays, which they never change. */
  private static final Set<String> GUAVAS =
      Set.of(
          "com.google.common.collect.ImmutableCollection",
          "com.google.common.collect.ImmutableMap");

  /** Its other immutable containers, and the methods that show them as maps. */
  private static final Map<String, String> GUAVAS_AS_MAPS =
      Map.of(
          "com.google.common.collect.ImmutableMultimap", "asMap",
          "com.google.common.collect.ImmutableTable", "rowMap");

  private final Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());

  private final boolean excusesSharedParts;

  private Immutability(boolean excusesSharedParts) {
    this.excusesSharedParts = excusesSharedParts;
  }

  static boolean holdsFor(Object constant) {
    return new Immutability(true).isImmutable(constant, true);
  }

  /** Tells whether nothing in the object can change, not even a shared part. */
  public static boolean holdsForAllOf(Object key) {
    return new Immutability(false).isImmutable(key, false);
  }

  /**
   * A read-only view is judged by its elements, but only outside any object. There it is read under
   * the constant's name even as a copy, which follows what it wraps.
   */
  private boolean isImmutable(@Nullable Object part, boolean isInValuesOnly) {
    if (part == null
        || Shared.isSlotValue(part)
        || part.getClass() == Object.class
        || (excusesSharedParts && Shared.handleOf(part) != null)
        || !seen.add(part)) {
      return true;
    }
    Object kind = Kinds.of(part.getClass());
    if (kind instanceof KindWithFields withFields) {
      return Shared.handleOf(part) == null
          && areImmutable(
              isGuavas(part) ? elementsOf(part) : withFields.finalContents(part), false);
    } else if (kind instanceof ValueKind value) {
      boolean byElements = isInValuesOnly && isReadOnlyCollection(part);
      return areImmutable(byElements ? elementsOf(part) : value.parts(part), isInValuesOnly);
    }
    return kind instanceof Kinds.Refusal ? SessionValues.INSTANCE.cover(part) : isEmptyArray(part);
  }

  private boolean areImmutable(@Nullable Object @Nullable [] parts, boolean areInValuesOnly) {
    return parts != null && Arrays.stream(parts).allMatch(it -> isImmutable(it, areInValuesOnly));
  }

  private static boolean isReadOnlyCollection(Object value) {
    return (value instanceof Collection || value instanceof Map)
        && !(value instanceof ArrayView || value.getClass() == ARRAY_AS_LIST);
  }

  static boolean isEmptyArray(Object value) {
    return value.getClass().isArray() && Array.getLength(value) == 0;
  }

  static boolean isGuavas(Object value) {
    return classesOf(value)
        .map(Class::getName)
        .anyMatch(name -> GUAVAS.contains(name) || GUAVAS_AS_MAPS.containsKey(name));
  }

  private static Stream<Class<?>> classesOf(Object value) {
    return Stream.iterate(value.getClass(), type -> type != null, Class::getSuperclass);
  }

  private static Object asMap(Object container) {
    Class<?> type =
        classesOf(container)
            .filter(each -> GUAVAS_AS_MAPS.containsKey(each.getName()))
            .findAny()
            .orElseThrow();
    try {
      return type.getMethod(GUAVAS_AS_MAPS.get(type.getName())).invoke(container);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot read a " + type.getName(), e);
    }
  }

  /** Returns a collection's elements, or a map's keys and then its values. */
  static @Nullable Object[] elementsOf(Object container) {
    if (container instanceof Map<?, ?> map) {
      return Stream.concat(map.keySet().stream(), map.values().stream()).toArray();
    }
    return container instanceof Collection<?> all ? all.toArray() : elementsOf(asMap(container));
  }
}
