package io.oneheap.runtime.sharing;

import static java.util.Objects.requireNonNull;

import io.oneheap.UnshareableException;
import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.jvm.OwnCode;
import io.oneheap.runtime.jvm.Renames;
import io.oneheap.runtime.jvm.WeakIdentityMap;
import io.oneheap.runtime.spi.Catalog;
import io.oneheap.runtime.spi.Kind;
import io.oneheap.runtime.spi.KindWithFields;
import io.oneheap.runtime.spi.Shareable;
import io.oneheap.runtime.spi.ValueKind;
import io.oneheap.runtime.types.Kinds;
import java.lang.ref.WeakReference;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The objects in static final fields of the named packages that only {@code ==} tells apart, such
 * as a null object or Kotlin's {@code object}. Each node has its own, so an immutable one travels
 * as the name of its field, and any other is refused.
 *
 * <p>A shared copy goes with the name. A node whose constant holds other data, such as its own id,
 * reads the copy instead. Not for programs.
 */
public final class StaticConstants implements ValueKind, Catalog {
  public static final StaticConstants KIND = new StaticConstants();

  private static final WeakIdentityMap<Constant> KNOWN = new WeakIdentityMap<>(gone -> {});

  /** This node's constants, by their names in the heap. */
  private static final Map<List<String>, Object> FOUND = new ConcurrentHashMap<>();

  private static final class Constant {
    /** Weak, since the class holds the instance. */
    final WeakReference<Class<?>> declarer;

    final String field;

    /** Null until it is first stored, like {@link #copy}. */
    volatile @Nullable String heapName;

    volatile @Nullable Object copy;

    Constant(Class<?> declarer, String field) {
      this.declarer = new WeakReference<>(declarer);
      this.field = field;
    }
  }

  private StaticConstants() {}

  /** Precedes a static initializer's store of a final field. */
  public static void note(@Nullable Object value, Class<?> declarer, String field) {
    if (value instanceof String text) {
      if (!Sentinels.contain(text)) {
        HeapStrings.noteConstant(text);
      }
    } else if (value != null && !(value instanceof Enum)) {
      ConstantTwins.note(value, declarer, field);
      KNOWN.putIfAbsent(value, new Constant(declarer, field));
    }
  }

  static boolean isNoted(Object value) {
    return KNOWN.get(value) != null;
  }

  /** A root's own value is shared as any other object, whatever else holds it. */
  public static void forget(Object root) {
    KNOWN.remove(root);
  }

  /** Tells whether an unshared object must not be shared as an ordinary one. */
  public static boolean contain(Object value) {
    Constant constant = KNOWN.get(value);
    return constant != null
        && (constant.heapName != null
            || (!constant.declarer.refersTo(null)
                && Kinds.of(value.getClass()) instanceof Kind
                && !(value instanceof Throwable)
                && (!value.getClass().isArray() || isEmptyArray(value))
                && OwnCode.comparesByIdentity(value.getClass())));
  }

  /** Tells whether an unshared object is stored by its name. */
  public static boolean travelsByName(Object value) {
    return contain(value)
        && (requireNonNull(KNOWN.get(value)).heapName != null
            || isImmutable(value, Collections.newSetFromMap(new IdentityHashMap<>())));
  }

  /** Returns a constant's name, which is the same on every node, or null for any other object. */
  public static @Nullable String nameOf(Object value) {
    return travelsByName(value) ? Arrays.toString(Arrays.copyOf(KIND.parts(value), 2)) : null;
  }

  private static boolean isEmptyArray(Object value) {
    return value.getClass().isArray() && Array.getLength(value) == 0;
  }

  private static boolean isImmutable(@Nullable Object value, Set<Object> seen) {
    if (value == null
        || Shared.isSlotValue(value)
        || value.getClass() == Object.class
        || Shared.handleOf(value) != null
        || !seen.add(value)) {
      return true;
    } else if (value.getClass().isArray()) {
      return isEmptyArray(value);
    }
    @Nullable Object[] parts =
        Kinds.of(value.getClass()) instanceof KindWithFields kind
            ? kind.finalContents(value)
            : Shared.partsOfValue(value);
    return parts != null && Arrays.stream(parts).allMatch(part -> isImmutable(part, seen));
  }

  @Override
  public String name() {
    return "static constant";
  }

  @Override
  public @Nullable ValueKind valueKindNamed(String name) {
    return name.equals(name()) ? this : null;
  }

  @Override
  public @Nullable Object[] parts(Object value) {
    Constant constant = requireNonNull(KNOWN.get(value));
    Class<?> declarer = requireNonNull(constant.declarer.get());
    if (constant.heapName == null) {
      if (!travelsByName(value)) {
        throw new UnshareableException(
            ("It is the static field %s.%s, of which each node has its own, and it can change. Get"
                    + " it from heap.root, or make it an enum constant, or make all in it final.")
                .formatted(declarer.getName(), constant.field));
      }
      if (Kinds.of(value.getClass()) instanceof KindWithFields kind
          && requireNonNull(kind.finalContents(value)).length > 0) {
        constant.copy = kind.copyOfUnshared(value);
      } else if (value.getClass().isArray()) {
        constant.copy = Array.newInstance(value.getClass().getComponentType(), 0);
      }
      constant.heapName = heapNameOf(declarer, constant.field, Installation.get().renames());
    }
    return new @Nullable Object[] {Kinds.heapNameOf(declarer), constant.heapName, constant.copy};
  }

  private static String heapNameOf(Class<?> declarer, String field, Renames renames) {
    return Objects.requireNonNullElse(renames.ofMember(declarer, field), field);
  }

  @Override
  public Object make(@Nullable Object[] parts) {
    Object copy = parts[2];
    boolean isArray = copy != null && copy.getClass().isArray();
    try {
      Object own = find((String) requireNonNull(parts[0]), (String) requireNonNull(parts[1]));
      return copy == null || hasSameData(own, copy) ? own : copy;
    } catch (UnshareableException gone) {
      if (!isArray) {
        throw gone;
      }
      return requireNonNull(copy); // A library's next version may keep its empty array elsewhere.
    }
  }

  private static Object find(String className, String heapName) {
    List<String> name = List.of(className, heapName);
    Object own = FOUND.get(name);
    if (own == null) {
      // Not computeIfAbsent: reading the field may run an initializer that reads constants.
      own = read(Installation.get().load(className), heapName);
      FOUND.put(name, own);
    }
    return own;
  }

  private static Object read(Class<?> declarer, String heapName) {
    Renames renames = Installation.get().renames();
    boolean isNamed = Installation.get().packages().contain(declarer);
    for (Field field : isNamed ? declarer.getDeclaredFields() : new Field[0]) {
      if (Modifier.isStatic(field.getModifiers())
          && heapNameOf(declarer, field.getName(), renames).equals(heapName)) {
        Object own = Constants.valueOf(field);
        if (own != null
            && (own instanceof Shareable || own.getClass() == Object.class || isEmptyArray(own))) {
          return own;
        }
      }
    }
    throw new UnshareableException(
        ("The heap holds the constant %s.%s, which this node lacks. Deploy a new constant to every"
                + " node before any stores it, and list a renamed one in %s.")
            .formatted(declarer.getName(), heapName, Renames.FILE));
  }

  /**
   * A field that either version lacks, or that holds an object with an identity, does not count.
   */
  private static boolean hasSameData(Object own, Object copy) {
    if (own.getClass() != copy.getClass()) {
      return false;
    }
    if (!(Kinds.of(own.getClass()) instanceof KindWithFields kind)) {
      return isEmptyArray(own);
    }
    @Nullable Object[] ours = kind.finalContents(own);
    @Nullable Object[] theirs = kind.finalContents(copy);
    for (int i = 0; ours != null && theirs != null && i < ours.length; i++) {
      if (isData(theirs[i]) && !Objects.equals(ours[i], theirs[i])) {
        return false;
      }
    }
    return ours != null;
  }

  private static boolean isData(@Nullable Object value) {
    return value != null
        && !Shared.isDefault(value)
        && !(value instanceof Iterable || value instanceof Map)
        && (Shared.isSlotValue(value) || Kinds.of(value.getClass()) instanceof ValueKind)
        && !OwnCode.comparesByIdentity(value.getClass());
  }
}
