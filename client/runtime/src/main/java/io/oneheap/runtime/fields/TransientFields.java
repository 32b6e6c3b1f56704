package io.oneheap.runtime.fields;

import io.oneheap.UnshareableException;
import io.oneheap.runtime.jvm.OwnCode;
import io.oneheap.runtime.jvm.PrivateFields;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.spi.ValueKind;
import io.oneheap.runtime.spi.Woven;
import io.oneheap.runtime.types.Kinds;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the uses of a transient field that are right only if every node sees it: holding data
 * when its object is shared, and changing under a shared lock. Whether the program means it to be
 * local cannot be told, so the program has to say. Not for programs.
 */
public final class TransientFields {
  private static final int ELEMENTS_SAMPLED = 16;

  /** One field. It is lazy if a method that finds it unset gives it a value. */
  private record Watched(Field field, boolean isLazy) {
    /** Any node can work such a value out again. A collection could change in place, unseen. */
    boolean isWorkedOutLazily(@Nullable Object value) {
      return isLazy && !Shared.isDefault(value) && !isContainer(field.getType());
    }

    @Nullable Object get(Object instance) {
      return Layout.get(field, instance);
    }

    String label() {
      return field.getDeclaringClass().getName() + "#" + field.getName();
    }
  }

  /** A class's watched fields, and its superclasses'. */
  private static final ClassValue<List<Watched>> WATCHED =
      new ClassValue<>() {
        @Override
        protected List<Watched> computeValue(Class<?> type) {
          Woven woven = type.getAnnotation(Woven.class);
          List<Watched> all = new ArrayList<>();
          for (String name : woven == null ? new String[0] : woven.watchedFields()) {
            boolean isLazy = List.of(woven.lazyFields()).contains(name);
            Field field = PrivateFields.field(type, name);
            field.setAccessible(true);
            all.add(new Watched(field, isLazy));
          }
          if (type.getSuperclass() != null) {
            all.addAll(get(type.getSuperclass()));
          }
          return all;
        }
      };

  private TransientFields() {}

  /** Throws if sharing an instance would leave some of its data behind. */
  static void requireNoData(Object instance) {
    for (Watched each : WATCHED.get(instance.getClass())) {
      Object value = each.get(instance);
      if (!Shared.isDefault(value) && !each.isWorkedOutLazily(value) && isData(value, 0)) {
        throw refusal(each, "Its transient field %s holds data, which other nodes would not get.");
      } else if (value != null && value.getClass() == Object.class && !each.isLazy) {
        throw refusal(
            each, "Its transient field %s holds a lock, which other nodes would not get.");
      }
    }
  }

  /** Precedes a write to a shared object's field, given by its place among the watched ones. */
  public static void writing(
      Object instance, @Nullable Object value, Class<?> declarer, int place) {
    Watched watched = WATCHED.get(declarer).get(place);
    if (Shared.node().strand().holdsWriteLock()
        && !(watched.isWorkedOutLazily(value) && Shared.isDefault(watched.get(instance)))
        && (value == null ? holdsData(watched.field.getType()) : isData(value, 0))) {
      throw refusal(
          watched,
          "Cannot write to the transient field %s under a shared lock: the lock's next holder, on"
              + " another node, would not see it.");
    }
  }

  private static UnshareableException refusal(Watched watched, String flaw) {
    return new UnshareableException(
        (flaw
                + " Make it not transient, or list it in %2$s: %1$s = shared, or = local if each node"
                + " is meant to have its own.")
            .formatted(watched.label(), Woven.FIELDS_FILE));
  }

  /** Data has an {@code equals}. A service, a listener or a logger is for each node to bring. */
  private static boolean isData(@Nullable Object value, int depth) {
    if (value == null || Shared.isSlotValue(value) || Shared.handleOf(value) != null) {
      return true;
    } else if (Kinds.of(value.getClass()) instanceof Kinds.Refusal) {
      return false;
    }
    Collection<?> elements = elementsOf(value);
    return elements == null
        ? holdsData(value.getClass())
        : depth > 2
            || elements.stream().limit(ELEMENTS_SAMPLED).allMatch(each -> isData(each, depth + 1));
  }

  private static @Nullable Collection<?> elementsOf(Object value) {
    if (value instanceof Object[] elements) {
      return Arrays.asList(elements);
    } else if (value instanceof Map<?, ?> map) {
      return map.values();
    }
    return value instanceof Collection<?> elements ? elements : null;
  }

  private static boolean holdsData(Class<?> type) {
    if (type == String.class
        || type == Boolean.class
        || type == Character.class
        || Number.class.isAssignableFrom(type)
        || isContainer(type)) {
      return true;
    }
    Object kind = type.isInterface() ? null : Kinds.of(type);
    return (kind instanceof Layout || kind instanceof ValueKind)
        && !OwnCode.comparesByIdentity(type);
  }

  private static boolean isContainer(Class<?> type) {
    return type.isArray()
        || Collection.class.isAssignableFrom(type)
        || Map.class.isAssignableFrom(type);
  }
}
