package io.oneheap.runtime.sharing;

import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.jvm.JdkInternals;
import io.oneheap.runtime.jvm.Packages;
import io.oneheap.runtime.spi.Shareable;
import io.oneheap.runtime.spi.ValueKind;
import io.oneheap.runtime.spi.Woven;
import io.oneheap.runtime.types.Kinds;
import io.oneheap.runtime.types.UnguardedCode;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.AbstractCollection;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Date;
import java.util.Deque;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether an unshared object leads only to plain data: shared objects, values, arrays, the
 * JDK's unsynchronized collections, and the application's objects with no volatile field. No other
 * thread can signal through those, and all their other code has guards.
 */
public final class PlainData {
  private static final Set<Class<?>> CONTAINERS =
      Set.of(
          ArrayDeque.class,
          ArrayList.class,
          Arrays.asList().getClass(),
          EnumMap.class,
          HashMap.class,
          HashSet.class,
          LinkedHashMap.class,
          LinkedHashSet.class,
          LinkedList.class,
          TreeMap.class,
          TreeSet.class);

  /** The packages of what stands behind a shared collection, and of its views. */
  private static final Set<String> VIEWS =
      Set.of(
          Packages.RUNTIME_PREFIX + "collections.buckets",
          Packages.RUNTIME_PREFIX + "collections.lists",
          Packages.RUNTIME_PREFIX + "collections.maps");

  private PlainData() {}

  static boolean isAllThatIsIn(Object top) {
    return isAllPlainAnd(top, any -> true);
  }

  /**
   * Tells whether a sealed rendering of this can have changed nothing unshared. Shared objects lead
   * to no unshared ones, so only the code of an unshared object could.
   */
  static boolean cannotBeChangedByRendering(Object top) {
    return isAllPlainAnd(top, PlainData::changesNothingUnshared)
        || isAllPlainAnd(top, PlainData::hasNoUnsharedState);
  }

  private static boolean changesNothingUnshared(Object object) {
    return isInHeap(object) || !(isNamed(object.getClass()) || isView(object));
  }

  static boolean hasNoUnsharedState(Object object) {
    return isInHeap(object)
        || object instanceof Record
        || Kinds.of(object.getClass()) instanceof ValueKind;
  }

  /** A view that is no container, such as an iterator, has a position of its own. */
  static boolean isInHeap(Object object) {
    return Shared.handleOf(object) != null
        || object instanceof Enum
        || (isView(object) && (object instanceof Collection || object instanceof Map));
  }

  static boolean isView(Object object) {
    return VIEWS.contains(object.getClass().getPackageName());
  }

  private static boolean isAllPlainAnd(Object top, Predicate<Object> test) {
    return walk(top, (object, parts) -> test.test(object));
  }

  /** Tests each object with its parts, and stops at one that fails or is not plain. */
  static boolean walk(Object top, BiPredicate<Object, Collection<?>> test) {
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    for (Deque<Object> due = new ArrayDeque<>(List.of(top)); !due.isEmpty(); ) {
      try {
        Object object = due.pop();
        Collection<?> parts = partsOf(object);
        if (parts == null || !test.test(object, parts)) {
          return false;
        }
        for (Object part : parts) {
          if (!Shared.isSlotValue(part) && seen.add(part)) {
            due.add(part);
          }
        }
      } catch (RuntimeException | LinkageError unreadable) {
        return false; // Another thread is changing a collection, or a field's class is missing.
      }
    }
    return true;
  }

  /** Returns null unless the object itself is plain. */
  private static @Nullable Collection<?> partsOf(Object object) {
    Class<?> type = object.getClass();
    if (UnguardedCode.isIn(type)) {
      return null;
    } else if (Shared.handleOf(object) != null || hasNoParts(object)) {
      return List.of();
    } else if (object instanceof Object[] array) {
      return Arrays.asList(array);
    } else if (type.isHidden()) {
      return null; // A method reference may lead anywhere, with no guard.
    } else if (isNamed(type)) {
      return fieldsOf(object);
    } else if (CONTAINERS.contains(object instanceof Shareable ? type.getSuperclass() : type)) {
      return object instanceof Map<?, ?> map ? entriesOf(map) : (Collection<?>) object;
    }
    return Kinds.of(type) instanceof ValueKind kind ? Arrays.asList(kind.referents(object)) : null;
  }

  private static boolean hasNoParts(Object object) {
    Class<?> type = object.getClass();
    return Shared.isSlotValue(object)
        || object instanceof Enum
        || object instanceof EnumSet
        || type == Date.class
        || (type.isArray() && type.getComponentType().isPrimitive())
        || isView(object);
  }

  /** Returns no copy, since a walk may stop at the size. */
  private static Collection<?> entriesOf(Map<?, ?> map) {
    return new AbstractCollection<Object>() {
      @Override
      public int size() {
        return 2 * map.size();
      }

      @Override
      public Iterator<Object> iterator() {
        return Stream.<Object>concat(map.keySet().stream(), map.values().stream()).iterator();
      }
    };
  }

  private static @Nullable List<?> fieldsOf(Object object) {
    List<@Nullable Object> parts = new ArrayList<>();
    Class<?> type = object.getClass();
    for (; isNamed(type); type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (Modifier.isStatic(field.getModifiers()) || field.getName().equals(Woven.STATE_FIELD)) {
          continue;
        } else if (Modifier.isVolatile(field.getModifiers())) {
          return null;
        }
        parts.add(JdkInternals.get(object, field));
      }
    }
    return type == Object.class || type == Record.class ? parts : null;
  }

  private static boolean isNamed(Class<?> type) {
    return Installation.get().packages().contain(type);
  }
}
