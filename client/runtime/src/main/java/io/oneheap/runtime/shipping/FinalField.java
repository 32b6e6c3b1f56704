package io.oneheap.runtime.shipping;

import static java.util.Objects.requireNonNull;

import io.oneheap.UnshareableException;
import io.oneheap.node.object.Handle;
import io.oneheap.runtime.fields.Layout;
import io.oneheap.runtime.jvm.HashHeaders;
import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.jvm.JdkInternals;
import io.oneheap.runtime.sharing.Constants;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.spi.ValueKind;
import io.oneheap.runtime.types.Kinds;
import io.oneheap.runtime.types.RegisteredValue;
import io.oneheap.runtime.types.StableHash;
import io.oneheap.runtime.types.UnguardedCode;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A static final field, or a final field of an enum's constants. Each node sets it for itself, so a
 * shipped section may read it only if it is immutable, and has the same hash on the caller's node.
 */
final class FinalField {
  private static final int MAX_DEPTH = 16;
  private static final Map<String, FinalField> BY_NAME = new ConcurrentHashMap<>();

  /** What the field holds. */
  private static final class Contents {
    final List<@Nullable Object> values;

    /** The unshared objects in it that are not values. */
    final List<Object> objects = new ArrayList<>();

    /** The hash of each part of it, by which the other node finds its own instance. */
    final IdentityHashMap<Object, Long> keys = new IdentityHashMap<>();

    final Map<Long, Object> byKey = new HashMap<>();

    final List<Object> lambdas = new ArrayList<>(0);

    /** The hashes that more than one instance has. */
    final Set<Long> ambiguous = new HashSet<>();

    /** The classes of the parts that a copy could not be told from, or would not equal. */
    final Set<Class<?>> classes = new HashSet<>();

    /** Null if any part can change. */
    final @Nullable Long hash;

    Contents(List<@Nullable Object> values, String name) {
      this.values = values;
      hash = hashAll(values, name, true, this, 0);
    }

    @Nullable Long note(Object value, @Nullable Long key) {
      if (key != null && !(value instanceof Enum) && keys.put(value, key) == null) {
        if (byKey.put(key, value) != null) {
          ambiguous.add(key);
        }
        if (Identity.isEqualOnlyToItself(value)) {
          classes.add(value.getClass());
        }
        if (value.getClass().isHidden()) {
          lambdas.add(value);
        }
      }
      return key;
    }
  }

  final String name;
  private final Field field;
  private volatile @Nullable Contents known;

  private FinalField(String name) {
    this.name = name;
    int dot = name.lastIndexOf('.');
    try {
      field =
          Installation.get()
              .loadNamed(name.substring(0, dot))
              .getDeclaredField(name.substring(dot + 1));
    } catch (NoSuchFieldException e) {
      throw new IllegalArgumentException("This node has no " + name, e);
    }
    field.setAccessible(true);
  }

  /** Takes the class's name, a dot and the field's. It does not initialise the class. */
  static FinalField named(String name) {
    FinalField field = BY_NAME.get(name);
    return field != null ? field : BY_NAME.computeIfAbsent(name, FinalField::new);
  }

  Class<?> declarer() {
    return field.getDeclaringClass();
  }

  /** Returns null if a part can change, or if the class has not been initialised yet. */
  @Nullable Long hash() {
    return JdkInternals.isInitialised(declarer()) ? contents().hash : null;
  }

  /** Tells whether the field is static, and holds this very object. */
  boolean holds(Object value) {
    return Modifier.isStatic(field.getModifiers()) && contents().values.get(0) == value;
  }

  Object value() {
    return requireNonNull(contents().values.get(0));
  }

  List<Object> objects() {
    return contents().objects;
  }

  List<Object> lambdas() {
    return JdkInternals.isInitialised(declarer()) ? contents().lambdas : List.of();
  }

  boolean reaches(Object instance) {
    return objects().stream().anyMatch(part -> part == instance);
  }

  /** Tells whether an input, which is a copy, may stand for a part of this field's contents. */
  boolean mayContain(Object input) {
    return contents().classes.contains(input.getClass());
  }

  /** Returns what {@link #part} needs to find a value that the field reaches, or else null. */
  @Nullable Long keyOf(Object value) throws Parcel.CannotSend {
    Contents contents = contents();
    Long key = knownKey(contents, value);
    if (contents.ambiguous.contains(key)) {
      throw new Parcel.CannotSend("one of several equal parts of " + name);
    }
    return key;
  }

  /** Does {@link #keyOf}, but gives null for whatever {@link #part} might not find. */
  @Nullable Long soleKeyOf(Object value) {
    Long key = hash() == null ? null : knownKey(contents(), value);
    return key == null || contents().ambiguous.contains(key) ? null : key;
  }

  /**
   * A look-up would hash the value. A box then needs a number, which is one more box to look up.
   */
  private static @Nullable Long knownKey(Contents contents, Object value) {
    return HashHeaders.isUnhashed(value) ? null : contents.keys.get(value);
  }

  Object part(long key) {
    Object part = contents().byKey.get(key);
    if (part == null) {
      throw new UnshareableException("A part of " + name + " was shared during the call.");
    }
    return part;
  }

  private Contents contents() {
    Contents contents = known;
    if (contents == null || !areUnshared(contents.objects)) {
      contents = new Contents(read(), name);
      known = contents;
    }
    return contents;
  }

  private static boolean areUnshared(List<Object> objects) {
    return objects.stream().allMatch(part -> Shared.handleOf(part) == null);
  }

  private List<@Nullable Object> read() {
    List<@Nullable Object> values = new ArrayList<>();
    try {
      if (Modifier.isStatic(field.getModifiers())) {
        values.add(field.get(null));
        return values;
      }
      Class<?> type = declarer().isEnum() ? declarer() : declarer().getSuperclass();
      for (Object constant : type.getEnumConstants()) {
        values.add(declarer().isInstance(constant) ? field.get(constant) : null);
      }
      return values;
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("Cannot read " + name, e);
    }
  }

  private static @Nullable Long hashOf(@Nullable Object value, Contents contents, int depth) {
    if (value == null) {
      return StableHash.ofText("");
    } else if (Shared.isSlotValue(value)) {
      return contents.note(value, StableHash.ofText(value.getClass().getName() + value));
    }
    Handle handle = Shared.handleOf(value);
    Object kind = Constants.contain(value) ? Constants.KIND : Kinds.of(value.getClass());
    if (handle != null) {
      return handle.id();
    } else if (kind instanceof RegisteredValue && UnguardedCode.isIn(value.getClass())) {
      return null;
    } else if (kind instanceof ValueKind valueKind) {
      @Nullable Object[] parts = valueKind.parts(value);
      // The order of an immutable set or map differs between JVMs.
      boolean isOrdered = !(value instanceof Set || value instanceof Map);
      List<?> members = value instanceof Map ? inPairs(parts) : Arrays.asList(parts);
      return contents.note(value, hashAll(members, valueKind.name(), isOrdered, contents, depth));
    }
    contents.objects.add(value);
    contents.classes.add(value.getClass());
    return kind instanceof Layout layout && layout.isImmutable()
        ? contents.note(
            value,
            hashAll(Arrays.asList(layout.realValues(value)), layout.name(), true, contents, depth))
        : null;
  }

  /** A view of a map has only one part, the map. */
  private static List<?> inPairs(@Nullable Object[] parts) {
    List<List<?>> pairs = new ArrayList<>();
    for (int i = 0; i < parts.length; i += 2) {
      pairs.add(Arrays.stream(parts, i, Math.min(i + 2, parts.length)).toList());
    }
    return pairs;
  }

  private static @Nullable Long hashAll(
      List<?> parts, String seed, boolean isOrdered, Contents contents, int depth) {
    long hash = StableHash.ofText(seed);
    for (Object part : parts) {
      Long next = depth < MAX_DEPTH ? hashOf(part, contents, depth + 1) : null;
      if (next == null) {
        return null;
      }
      hash = isOrdered ? StableHash.combine(hash, next) : hash + StableHash.ofBits(next);
    }
    return hash;
  }
}
