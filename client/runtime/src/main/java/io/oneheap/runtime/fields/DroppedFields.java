package io.oneheap.runtime.fields;

import io.oneheap.BatchRefusedException;
import io.oneheap.protocol.TypeTableFormat.Field;
import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.jvm.OtherVersion;
import io.oneheap.runtime.jvm.Packages;
import io.oneheap.runtime.jvm.Renames;
import io.oneheap.runtime.jvm.WeakIdentityMap;
import io.oneheap.runtime.sharing.DoubtedResults;
import io.oneheap.runtime.types.JoinedHeap;
import io.oneheap.runtime.types.TypeTable;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stops a release that drops a field and adds another of its type, until a line says whether that
 * is a rename. Every stored object would otherwise read a default in place of its value.
 *
 * <p>An entry of the type table lists the fields that the latest version to use the class removed.
 * So a field that an earlier release has dropped raises no doubt.
 *
 * <p>A cached result of another shape is only a miss, so one may be stored with no line. Another
 * entry then keeps the doubt, for any other use of its class.
 *
 * <p>The release that comes second may be the older one, which can get no line. A third entry has
 * the class's history, which tells that in most cases. Not for programs.
 */
public final class DroppedFields {
  private static final ThreadLocal<Boolean> IS_FOR_CACHE = new ThreadLocal<>();
  private static final WeakIdentityMap<Boolean> CACHED = new WeakIdentityMap<>(gone -> {});

  private final TypeTable types = JoinedHeap.get().types();
  private final String entry;
  private final String doubtsEntry;
  private final String historyEntry;
  private final List<Field> history;
  private final List<Field> stored;
  private final List<Field> wanted;
  private final List<Field> lacked;
  private @Nullable String refusalToStore;

  /** Compares a version's fields with those that the type table has under a name. */
  DroppedFields(String name, List<Field> stored, List<Field> wanted) {
    this.entry = "dropped from " + name;
    this.doubtsEntry = "doubts about " + name;
    this.historyEntry = "history of " + name;
    this.history = types.watch(historyEntry).fields();
    this.stored = stored;
    this.wanted = wanted;
    // The runtime's own slots have names in brackets.
    lacked =
        stored.stream()
            .filter(each -> !each.name().startsWith("[") && !isNamedIn(wanted, each))
            .toList();
  }

  /** Runs code that lists the classes of a result which is about to be cached. */
  public static void forCachedResult(Runnable listing) {
    IS_FOR_CACHE.set(true);
    try {
      listing.run();
    } finally {
      IS_FOR_CACHE.remove();
    }
  }

  /** Throws unless an object whose class has a doubted field is part of a cached result. */
  static void requireCached(Object instance, String question) {
    if (IS_FOR_CACHE.get() != null) {
      CACHED.putIfAbsent(instance, true);
    } else if (CACHED.get(instance) == null) {
      throw OtherVersion.refusal(question); // If it is a rename, no other version would read it.
    }
  }

  private static boolean isNamedIn(List<Field> fields, Field field) {
    return fields.stream().anyMatch(each -> each.name().equals(field.name()));
  }

  /**
   * Precedes listing the wanted fields. {@code inCode} gives each one's field, if it has one. Where
   * it does not throw, it returns what an older object's field must throw instead.
   *
   * @param isInOrder whether the fields are in the class's order, and their reads can throw
   */
  Map<java.lang.reflect.Field, String> requireNoUnlistedRename(
      Function<Field, java.lang.reflect.@Nullable Field> inCode, boolean isInOrder) {
    List<Field> droppedEarlier = types.watch(entry).fields();
    List<Field> doubted = types.watch(doubtsEntry).fields();
    Map<java.lang.reflect.Field, String> doubts = new HashMap<>();
    List<Field> news = new ArrayList<>();
    for (Field added : wanted) {
      boolean isNew = !isNamedIn(stored, added);
      List<Field> ofItsType =
          lacked.stream().filter(each -> each.type().equals(added.type())).toList();
      List<Field> dropped =
          ofItsType.stream()
              .filter(
                  each ->
                      (isNew && !isNamedIn(droppedEarlier, each) && !awaitsOlderRelease(each))
                          || doubted.contains(doubtOf(added, each.name()))
                          || history.contains(movedMark(added, each)))
              .toList();
      var field = isNew || !dropped.isEmpty() ? inCode.apply(added) : null;
      if (field != null && !dropped.isEmpty() && !isSettled(field)) {
        String question =
            question(field, dropped.stream().map(it -> CopiedFields.bareName(it.name())).toList());
        doubts.put(field, question);
        if (isInOrder && dropped.stream().allMatch(each -> standsElsewhere(added, each))) {
          dropped.forEach(each -> news.add(movedMark(added, each)));
        } else if (IS_FOR_CACHE.get() == null) {
          throw OtherVersion.refusal(question);
        } else {
          refusalToStore = question;
          DoubtedResults.doubt(field.getDeclaringClass(), question);
          types.register(
              doubtsEntry, dropped.stream().map(it -> doubtOf(added, it.name())).toList());
        }
      } else if (field != null && isNew && ofItsType.isEmpty() && isListedAsNew(field)) {
        news.add(mark("replacing", added));
      }
      if (isNew && !stored.isEmpty()) {
        news.add(mark("added", added));
      }
    }
    if (!history.containsAll(news)) {
      types.register(historyEntry, news);
    }
    List<Field> removed =
        lacked.stream().filter(it -> isNamedIn(droppedEarlier, it) || !mayBeNewer(it)).toList();
    if (!removed.equals(droppedEarlier)) {
      noteRemoved(removed);
    }
    return doubts;
  }

  /** Returns what to throw if an object is stored outside a cache, or null. */
  @Nullable String refusalToStore() {
    return refusalToStore;
  }

  private static Field mark(String what, Field field) {
    return new Field(what + " " + field.name(), "history");
  }

  private static Field movedMark(Field added, Field dropped) {
    return mark("moved " + added.name() + " =", dropped);
  }

  private boolean isAddedLater(Field field) {
    return history.contains(mark("added", field));
  }

  private static boolean isListedAsNew(java.lang.reflect.Field field) {
    return field
        .getName()
        .equals(Installation.get().renames().ofMember(field.getDeclaringClass(), field.getName()));
  }

  /**
   * A line has said that this field replaces another of its type, which the heap has yet to meet.
   */
  private boolean awaitsOlderRelease(Field field) {
    return history.contains(mark("replacing", field))
        && after(field).noneMatch(it -> it.type().equals(field.type()) && isAddedLater(it));
  }

  /** Tells whether this version may be from before a field, and so has not removed it. */
  private boolean mayBeNewer(Field field) {
    return awaitsOlderRelease(field)
        || (isAddedLater(field)
            && wanted.stream().allMatch(each -> isNamedIn(stored, each))
            && after(field).noneMatch(each -> isNamedIn(wanted, each)));
  }

  /**
   * A renamed field keeps its place. The heap lists a later release's field last, wherever that is
   * declared, so only a move past a field of the first release shows.
   */
  private boolean standsElsewhere(Field added, Field dropped) {
    List<Field> ahead = wanted.subList(0, wanted.indexOf(added));
    return history.contains(movedMark(added, dropped))
        || after(dropped).anyMatch(each -> !isAddedLater(each) && isNamedIn(ahead, each));
  }

  private Stream<Field> after(Field field) {
    return stored.stream().skip(stored.indexOf(field) + 1L);
  }

  private static Field doubtOf(Field added, String dropped) {
    return new Field(added.name() + " = " + dropped, "rename");
  }

  private static String question(java.lang.reflect.Field field, List<String> dropped) {
    return ("This version adds the field %1$s#%2$s, and drops %3$s of the same type. If that is a"
            + " rename, list %1$s#%2$s = %4$s in %5$s. If the field is new, list %1$s#%2$s"
            + " = %2$s there.")
        .formatted(
            field.getDeclaringClass().getName(),
            field.getName(),
            String.join(" and ", dropped),
            dropped.size() == 1 ? dropped.get(0) : "its first name",
            Renames.FILE);
  }

  private static boolean isSettled(java.lang.reflect.Field field) {
    return field.isSynthetic()
        || Modifier.isTransient(field.getModifiers())
        || Packages.isOwnStored(field.getDeclaringClass())
        || Installation.get().renames().ofMember(field.getDeclaringClass(), field.getName()) != null
        || InitialValue.isListed(field, "default")
        || InitialValue.isListed(field, "initializer");
  }

  @SuppressWarnings("EmptyCatch")
  private void noteRemoved(List<Field> removed) {
    try {
      types.replace(entry, removed);
    } catch (BatchRefusedException e) {
      // A full store must still be read. The next node to use the class tries again.
    }
  }
}
