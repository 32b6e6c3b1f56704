package io.oneheap.runtime.fields;

import io.oneheap.BatchRefusedException;
import io.oneheap.protocol.TypeTableFormat.Field;
import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.jvm.OtherVersion;
import io.oneheap.runtime.jvm.Packages;
import io.oneheap.runtime.jvm.Renames;
import io.oneheap.runtime.jvm.WeakIdentityMap;
import io.oneheap.runtime.types.JoinedHeap;
import io.oneheap.runtime.types.TypeTable;
import java.lang.reflect.Modifier;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Stops a release that drops a field and adds another of its type, until a line says whether that
 * is a rename. Every stored object would otherwise read a default in place of its value.
 *
 * <p>An entry of the type table lists the fields that the latest version to use the class lacked.
 * So a field that an earlier release has dropped raises no doubt.
 *
 * <p>A cached result of another shape is only a miss, so one may be stored with no line. Another
 * entry then keeps the doubt, for any other use of its class. Not for programs.
 */
public final class DroppedFields {
  private static final ThreadLocal<Boolean> IS_FOR_CACHE = new ThreadLocal<>();
  private static final WeakIdentityMap<Boolean> CACHED = new WeakIdentityMap<>(gone -> {});

  private final TypeTable types = JoinedHeap.get().types();
  private final String entry;
  private final String doubtsEntry;
  private final List<Field> stored;
  private final List<Field> wanted;
  private final List<Field> lacked;

  /** Compares a version's fields with those that the type table has under a name. */
  DroppedFields(String name, List<Field> stored, List<Field> wanted) {
    this.entry = "dropped from " + name;
    this.doubtsEntry = "doubts about " + name;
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
   * Precedes listing the wanted fields. {@code inCode} gives each one's field, if it has one. For a
   * cached result it does not throw, and returns what an older object's field must throw instead.
   */
  Map<java.lang.reflect.Field, String> requireNoUnlistedRename(
      Function<Field, java.lang.reflect.@Nullable Field> inCode) {
    List<Field> droppedEarlier = types.watch(entry).fields();
    List<Field> doubted = types.watch(doubtsEntry).fields();
    Map<java.lang.reflect.Field, String> doubts = new HashMap<>();
    for (Field added : wanted) {
      boolean isNew = !isNamedIn(stored, added);
      List<String> dropped =
          lacked.stream()
              .filter(each -> each.type().equals(added.type()))
              .filter(
                  each ->
                      (isNew && !isNamedIn(droppedEarlier, each))
                          || doubted.contains(doubtOf(added, each.name())))
              .map(Field::name)
              .toList();
      var field = dropped.isEmpty() ? null : inCode.apply(added);
      if (field != null && !isSettled(field)) {
        String question = question(field, dropped.stream().map(CopiedFields::bareName).toList());
        if (IS_FOR_CACHE.get() == null) {
          throw OtherVersion.refusal(question);
        }
        doubts.put(field, question);
        types.register(doubtsEntry, dropped.stream().map(name -> doubtOf(added, name)).toList());
      }
    }
    if (!lacked.equals(droppedEarlier)) {
      noteLacked();
    }
    return doubts;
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
  private void noteLacked() {
    try {
      types.replace(entry, lacked);
    } catch (BatchRefusedException e) {
      // A full store must still be read. The next node to use the class tries again.
    }
  }
}
