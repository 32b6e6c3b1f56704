package io.oneheap.spring.copy;

import static io.oneheap.spring.copy.Shape.cast;
import static java.util.Objects.requireNonNull;

import io.oneheap.BatchRefusedException;
import io.oneheap.FrameworkHooks.Classes;
import io.oneheap.UnshareableException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.springframework.util.ReflectionUtils;

/**
 * The copied fields of one class. As parts they are their number, and then each one's name and
 * value. The state of the JDK class that the object extends comes after them. Fields match by name,
 * so a copy outlasts an upgrade of its class.
 */
final class Fields {
  private static final Set<String> HOOKS =
      Set.of("writeObject", "readObject", "writeReplace", "writeExternal");

  /** A failed login's exception holds the attempt, with the password as it was typed. */
  private static final String NEVER_STORED =
      "org.springframework.security.core.AuthenticationException#authenticationRequest";

  /** Stands among the fields, with the {@link SourcePlace} of a class that has one. */
  private static final String MADE_IN = "made in";

  /** By the name that is stored, which is a renamed field's first. */
  private final Map<String, Field> stored = new LinkedHashMap<>();

  /** Also by the name in today's code, which is what earlier releases stored. */
  private final Map<String, Field> accepted = new HashMap<>();

  private final List<StoredField> all = new ArrayList<>();

  private final @Nullable SourcePlace madeIn;
  private final Class<?> type;
  private final Classes classes;

  /** The topmost class that is not the JDK's, if there is one. */
  private Class<?> top;

  private Class<?> base;
  private boolean hasTransients;
  private @Nullable String hook;
  private volatile boolean isDescribed;

  /** Throws {@link IllegalArgumentException}, with the reason, if fields do not tell all. */
  Fields(Class<?> type, Classes classes) {
    this.type = type;
    this.classes = classes;
    madeIn = SourcePlace.of(type);
    top = type;
    for (base = type; !Shapes.isJdk(base); base = requireNonNull(base.getSuperclass())) {
      top = base;
      addFieldsOf(base, classes);
      lookAtMethodsOf(base);
    }
    if (hasTransients && hook != null) {
      throw reliesOn(hook);
    }
    accepted.putAll(stored);
  }

  private void addFieldsOf(Class<?> owner, Classes classes) {
    List<Field> declared =
        Arrays.stream(owner.getDeclaredFields())
            .filter(field -> !Modifier.isStatic(field.getModifiers()))
            .toList();
    Map<String, String> firstNames =
        classes.storedNames(owner, declared.stream().map(Field::getName).toList());
    for (Field field : declared) {
      String longName = owner.getName() + "#" + field.getName();
      if (Modifier.isTransient(field.getModifiers())) {
        hasTransients |= !field.isSynthetic(); // The agent adds a field and a hook to its classes.
      } else if (!longName.equals(NEVER_STORED)) {
        field.setAccessible(true);
        String first = requireNonNull(firstNames.get(field.getName()));
        String firstLong = classes.storedName(owner.getName()) + "#" + first;
        all.add(new StoredField(field, first, firstLong, longName, stored.containsKey(first)));
        stored.put(stored.containsKey(first) ? firstLong : first, field);
        accepted.put(accepted.containsKey(field.getName()) ? longName : field.getName(), field);
      }
    }
  }

  private void lookAtMethodsOf(Class<?> owner) {
    for (Method method : owner.getDeclaredMethods()) {
      if (method.getName().equals("readResolve")) {
        throw reliesOn(method.getName());
      } else if (HOOKS.contains(method.getName()) && !method.isSynthetic()) {
        hook = method.getName();
      }
    }
  }

  private static IllegalArgumentException reliesOn(String method) {
    return new IllegalArgumentException(
        "It relies on its method " + method + ", and OneHeap runs no Java serialization.");
  }

  /** Returns the JDK class that the class is, or extends. */
  Class<?> base() {
    return base;
  }

  Class<?> top() {
    return top;
  }

  boolean hasTransients() {
    return hasTransients;
  }

  boolean areFinal() {
    return stored.values().stream().allMatch(field -> Modifier.isFinal(field.getModifiers()));
  }

  @Nullable Object[] parts(Object object, @Nullable Object... inherited) {
    int count = stored.size() + (madeIn == null ? 0 : 1);
    @Nullable Object[] parts = new Object[1 + 2 * count + inherited.length];
    int next = 0;
    parts[next++] = count;
    if (madeIn != null) {
      parts[next++] = MADE_IN;
      parts[next++] = madeIn.name();
    }
    for (Map.Entry<String, Field> field : stored.entrySet()) {
      parts[next++] = field.getKey();
      parts[next++] = ReflectionUtils.getField(field.getValue(), object);
    }
    System.arraycopy(inherited, 0, parts, next, inherited.length);
    return parts;
  }

  /**
   * Precedes the storing of an object, so that a release which lacks a field can still share it.
   */
  void describe() {
    if (!isDescribed) {
      Map<String, Class<?>> types = new LinkedHashMap<>();
      all.forEach(each -> types.put(each.first(), each.field().getType()));
      // The heap gives the bare name to another of the fields that have it.
      all.stream().filter(StoredField::isHidden).forEach(each -> types.remove(each.first()));
      classes.describe(type, types);
      isDescribed = true;
    }
  }

  void keepUnknown(Object object, List<@Nullable Object> namesAndValues) {
    classes.keepUnknown(object, namesAndValues);
  }

  static List<@Nullable Object> inherited(List<@Nullable Object> parts) {
    return parts.subList(end(parts), parts.size());
  }

  private static int end(List<@Nullable Object> parts) {
    return 1 + 2 * Shape.<Integer>cast(parts.get(0));
  }

  /** Returns the values of the fields that the class has. */
  Map<Field, @Nullable Object> values(List<@Nullable Object> parts) {
    Map<Field, @Nullable Object> values = new HashMap<>();
    for (int i = 1; i < end(parts); i += 2) {
      Field field = accepted.get(Shape.<String>cast(parts.get(i)));
      if (field != null) {
        values.put(field, parts.get(i + 1));
      }
    }
    return values;
  }

  Object set(Object object, List<@Nullable Object> parts) {
    values(parts).forEach((field, value) -> ReflectionUtils.setField(field, object, value));
    return object;
  }

  /**
   * Takes the fields that the class lacks out of the parts, and returns their names and values. It
   * adds those that the parts lack. Throws {@link IllegalArgumentException}, with the reason, if a
   * match is doubtful.
   */
  List<@Nullable Object> removeUnknown(List<@Nullable Object> parts) {
    List<@Nullable Object> pairs = parts.subList(1, end(parts));
    Map<String, @Nullable Object> known = new LinkedHashMap<>();
    for (int i = 0; i < pairs.size(); i += 2) {
      known.put(cast(pairs.get(i)), pairs.get(i + 1));
    }
    if (madeIn != null) {
      madeIn.requireSame(known.get(MADE_IN));
    }
    all.forEach(field -> field.claimLongName(known));
    Map<String, @Nullable Object> unknown = new LinkedHashMap<>(known);
    unknown.keySet().removeIf(name -> accepted.containsKey(name) || name.equals(MADE_IN));
    known.keySet().removeAll(unknown.keySet());
    all.forEach(field -> field.requireClearMatch(known, unknown));
    if (!unknown.isEmpty() && !known.keySet().containsAll(stored.keySet())) {
      describeUnlessFull();
    }
    addMissing(known);
    pairs.clear();
    pairs.addAll(pairsOf(known));
    parts.set(0, known.size());
    return pairsOf(unknown);
  }

  /** That throws if a field which the copy lacks may be one of its others, renamed with no line. */
  @SuppressWarnings("EmptyCatch")
  private void describeUnlessFull() {
    try {
      describe();
    } catch (BatchRefusedException e) {
      // It has found no such field, and a full heap must still be read.
    }
  }

  private void addMissing(Map<String, @Nullable Object> values) {
    if (values.keySet().containsAll(stored.keySet())) {
      return;
    }
    Map<String, Field> missing = new LinkedHashMap<>(stored);
    values.keySet().forEach(name -> missing.values().remove(accepted.get(name)));
    missing.forEach(
        (name, field) -> {
          try {
            values.put(name, classes.initialValue(type, field));
          } catch (UnshareableException unknown) {
            if (!type.isRecord()) { // A record's constructor runs, and so works it out.
              throw unknown;
            }
          }
        });
  }

  private static List<@Nullable Object> pairsOf(Map<String, @Nullable Object> values) {
    List<@Nullable Object> pairs = new ArrayList<>(2 * values.size());
    values.forEach((name, value) -> Collections.addAll(pairs, name, value));
    return pairs;
  }

  /** Undoes {@link #removeUnknown}. */
  static @Nullable Object[] withUnknown(@Nullable Object[] known, List<@Nullable Object> unknown) {
    List<@Nullable Object> parts = new ArrayList<>();
    Collections.addAll(parts, known);
    parts.addAll(end(parts), unknown);
    Integer count = cast(known[0]);
    parts.set(0, count + unknown.size() / 2);
    return parts.toArray();
  }
}
