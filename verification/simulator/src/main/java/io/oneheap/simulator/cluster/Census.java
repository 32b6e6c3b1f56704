package io.oneheap.simulator.cluster;

import io.oneheap.node.section.ReadView;
import java.lang.ref.Reference;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds leaks without the cores' help: it walks the objects of a core's own module, and names each
 * collection that still holds something.
 */
public final class Census {
  /** What an idle core may keep: connections, cache, idle grants, scratch and old results. */
  private static final Set<String> LASTING =
      Set.of(
          "Probation.queue",
          "MainQueue.queue",
          "HandleGroups.groups",
          "HandleGroups.references",
          "RunEntries.freeSpills",
          "Slots.references",
          "Guesses.scores",
          "Grants.all",
          "Holders.onlyRead",
          "LockLog.numbers",
          "ChangedSlots.pairs",
          "KeptLocks.recent",
          "StripeLink.servers",
          "ServerCore.callers",
          "Neighbours.references",
          "CopyTracker.brought",
          "AcceptedLinks.callers",
          "AcceptedLinks.newestById",
          "Witnesses.seenById",
          "SeenStripes.progress",
          "Reports.byStripe",
          "ForeignMarks.liveMaps",
          "SavedParts.commits",
          "OtherStripes.listeners",
          "OtherStripes.servers",
          "Shelf.byId",
          "RecentWalks.walks",
          "Subscriptions.paces",
          "CallExecutors.flows",
          "Footprints.types",
          "CallExecutors.idleWorkers",
          "SavedAnswers.forgotten",
          "Contention.tallies",
          "Contention.hottest",
          "Roster.expired",
          "Eras.ended",
          "KnownStripes.removed",
          "Timeline.leadsByBoot",
          "Timekeeper.logged",
          "Timekeeper.voters",
          "Incarnation.unconfirmed",
          "UnconfirmedBatches.stamps");

  private static final ClassValue<List<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          List<Field> fields =
              Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
                  .filter(owner -> moduleOf(owner).equals(moduleOf(type)))
                  .flatMap(owner -> Arrays.stream(owner.getDeclaredFields()))
                  .filter(field -> !field.getType().isPrimitive())
                  .filter(field -> !Modifier.isStatic(field.getModifiers()))
                  .toList();
          fields.forEach(field -> field.setAccessible(true));
          return fields;
        }
      };

  private final String home;
  private final Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
  private final SortedSet<String> leaks = new TreeSet<>();

  private Census(Object core) {
    home = moduleOf(core.getClass());
  }

  public static SortedSet<String> leaksOf(Object core) {
    Census census = new Census(core);
    census.visit(core);
    return census.leaks;
  }

  private void visit(@Nullable Object object) {
    if (object == null
        || !home.equals(moduleOf(object.getClass()))
        || object instanceof Record
        || object instanceof Enum
        || !visited.add(object)) {
      return;
    }
    for (Field field : referenceFields(object.getClass())) {
      Object value = valueOf(field, object);
      if ((value instanceof Map<?, ?> map ? map.values() : value) instanceof Collection<?> items
          && !items.isEmpty()) {
        String name = object.getClass().getSimpleName() + "." + field.getName();
        if (!LASTING.contains(name) && !areOpenMoments(name, items)) {
          leaks.add(name);
        }
        items.forEach(this::visit);
      } else {
        visit(value);
      }
    }
  }

  /** A story may end inside a rendering. */
  private static boolean areOpenMoments(String name, Collection<?> items) {
    return name.equals("PausedMoments.entries")
        && items.stream()
            .allMatch(
                each -> ((Reference<?>) each).get() instanceof ReadView view && view.isOpen());
  }

  /** Returns the first three parts of a class's package, such as {@code io.oneheap.node}. */
  static String moduleOf(Class<?> type) {
    String name = type.getPackageName();
    int end = name.indexOf('.', "io.oneheap.".length());
    return end < 0 ? name : name.substring(0, end);
  }

  /** Returns the fields in which an instance can refer to objects, inherited ones included. */
  static List<Field> referenceFields(Class<?> type) {
    return FIELDS.get(type);
  }

  static @Nullable Object valueOf(Field field, Object object) {
    try {
      return field.get(object);
    } catch (IllegalAccessException e) {
      throw new LinkageError("The cores are on the class path, so their fields are open.", e);
    }
  }

  static Object valueOf(String field, Object object) {
    try {
      Field found = object.getClass().getDeclaredField(field);
      found.setAccessible(true);
      return Objects.requireNonNull(valueOf(found, object));
    } catch (NoSuchFieldException e) {
      throw new LinkageError("The product has changed.", e);
    }
  }
}
