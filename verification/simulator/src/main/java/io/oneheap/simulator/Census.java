package io.oneheap.simulator;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds leaks without the cores' help: it walks the objects of a core's own package, and names each
 * collection that still holds something.
 */
final class Census {
  /** What an idle core may keep: connections, cache, idle grants, scratch and old results. */
  private static final Set<String> LASTING =
      Set.of(
          "Cache.probation",
          "Cache.main",
          "Ghosts.newer",
          "Ghosts.older",
          "Handles.places",
          "Slots.references",
          "WireLeaf.references",
          "Locks.all",
          "StripeLink.lines",
          "Batches.recalledRefusals",
          "ServerCore.callers",
          "Neighbours.references",
          "Shelf.byId",
          "Subscriptions.paces",
          "Desks.flows",
          "Desks.idleWorkers",
          "SavedAnswers.forgotten",
          "Contention.tallies",
          "Contention.hottest",
          "Roster.expired",
          "Incarnation.unconfirmed");

  private final Package home;
  private final Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
  private final SortedSet<String> leaks = new TreeSet<>();

  private Census(Object core) {
    home = core.getClass().getPackage();
  }

  static SortedSet<String> leaksOf(Object core) {
    Census census = new Census(core);
    census.visit(core);
    return census.leaks;
  }

  private void visit(@Nullable Object object) {
    if (object == null
        || !home.equals(object.getClass().getPackage())
        || object instanceof Record
        || object instanceof Enum
        || !visited.add(object)) {
      return;
    }
    for (Field field : object.getClass().getDeclaredFields()) {
      if (!field.getType().isPrimitive() && !Modifier.isStatic(field.getModifiers())) {
        Object value = valueOf(field, object);
        if ((value instanceof Map<?, ?> map ? map.values() : value)
            instanceof Collection<?> items) {
          String name = object.getClass().getSimpleName() + "." + field.getName();
          if (!items.isEmpty() && !LASTING.contains(name)) {
            leaks.add(name);
          }
          items.forEach(this::visit);
        } else {
          visit(value);
        }
      }
    }
  }

  static @Nullable Object valueOf(Field field, Object object) {
    try {
      field.setAccessible(true);
      return field.get(object);
    } catch (IllegalAccessException e) {
      throw new LinkageError("The cores are on the class path, so their fields are open.", e);
    }
  }

  static Object valueOf(String field, Object object) {
    try {
      return Objects.requireNonNull(valueOf(object.getClass().getDeclaredField(field), object));
    } catch (NoSuchFieldException e) {
      throw new LinkageError("The product has changed.", e);
    }
  }
}
