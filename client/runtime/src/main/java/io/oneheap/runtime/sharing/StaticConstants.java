package io.oneheap.runtime.sharing;

import static java.util.Objects.requireNonNull;

import io.oneheap.UnshareableException;
import io.oneheap.node.object.Handle;
import io.oneheap.protocol.Composite;
import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.jvm.OtherVersion;
import io.oneheap.runtime.jvm.Renames;
import io.oneheap.runtime.jvm.WeakIdentityMap;
import io.oneheap.runtime.jvm.WeakValueMap;
import io.oneheap.runtime.spi.Catalog;
import io.oneheap.runtime.spi.Kind;
import io.oneheap.runtime.spi.KindWithFields;
import io.oneheap.runtime.spi.Shareable;
import io.oneheap.runtime.spi.ValueKind;
import io.oneheap.runtime.spi.Woven;
import io.oneheap.runtime.types.Kinds;
import java.lang.ref.WeakReference;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The objects in static final fields, such as a null object or Kotlin's {@code object}. Each node
 * has its own, so an immutable one travels as the name of its field, and any other is refused.
 *
 * <p>A shared copy goes with the name. A node reads that if it lacks the constant, or has another
 * class or other data in it. Any other node needs its own, even if it must run the class's
 * initializer for that: it would later take a copy and the constant for two keys. Not for programs.
 */
public final class StaticConstants implements ValueKind, Catalog {
  public static final StaticConstants KIND = new StaticConstants();

  private static final WeakIdentityMap<Constant> KNOWN = new WeakIdentityMap<>(gone -> {});

  /** This node's constants, by their names in the heap. */
  private static final Map<List<String>, Object> FOUND = new ConcurrentHashMap<>();

  private static final Map<List<String>, Optional<Field>> FIELDS = new ConcurrentHashMap<>();

  /** The name of each copy that was read in place of this node's constant. */
  private static final WeakIdentityMap<List<String>> COPIES = new WeakIdentityMap<>(gone -> {});

  /**
   * Each writer stores its own copy, so the first that is read stands for the others. The key is
   * the name and the count of expiries, since the heap may free a copy during one.
   */
  private static final WeakValueMap FIRST_COPIES = new WeakValueMap();

  /** The copies that this thread is comparing, since one may lead back to its own constant. */
  private static final ThreadLocal<Set<Object>> COMPARING =
      ThreadLocal.withInitial(() -> Collections.newSetFromMap(new IdentityHashMap<>(2)));

  private static final class Constant {
    /** Weak, since the class holds the instance. */
    final WeakReference<Class<?>> declarer;

    final String field;

    volatile boolean isKnownImmutable;

    private volatile @Nullable Boolean isListed;

    /** Null until it is first needed, like {@link #copy}. */
    volatile @Nullable List<String> heapName;

    volatile @Nullable Object copy;

    /** The node's count of expiries when it made the copy. The heap may free it in the next. */
    volatile long copiedIn;

    Constant(Class<?> declarer, String field) {
      this.declarer = new WeakReference<>(declarer);
      this.field = field;
    }

    boolean isImmutable(Object value) {
      if (!isKnownImmutable && Immutability.holdsFor(value)) {
        isKnownImmutable = true;
      }
      return isKnownImmutable;
    }

    /** A listed constant is shared as any other object. */
    boolean isListed() {
      Boolean known = isListed;
      if (known == null) {
        known = ConstantName.isListedAsShared(declarer(), field);
        isListed = known;
      }
      return known;
    }

    Class<?> declarer() {
      return requireNonNull(declarer.get());
    }

    List<String> heapName() {
      List<String> name = heapName;
      if (name == null) {
        name = ConstantName.of(declarer(), field);
        heapName = name;
      }
      return name;
    }
  }

  private StaticConstants() {}

  /** Precedes a static initializer's store of a final field, or of a string. */
  public static void note(@Nullable Object value, Class<?> declarer, String field) {
    if (value == null) {
      return;
    }
    if (!(value instanceof String || value instanceof Enum)) {
      ConstantTwins.note(value, declarer, field);
      ConstantValues.note(value, declarer, field);
      noteField(value, declarer, field);
    }
    // A value keeps the first name that it gets.
    StaticValues.note(value, declarer, field);
    new StaticTables(declarer, field).note(value);
  }

  /** Does {@link #note} outside the named packages, where it must be quick. */
  public static void noteInLibrary(@Nullable Object value, Class<?> declarer, String field) {
    if (value == null || !Installation.exists()) {
      return;
    }
    if (value instanceof String text) {
      HeapStrings.noteConstant(text);
    } else if (!(value instanceof Enum)) {
      ConstantValues.note(value, declarer, field);
      Class<?> type = value.getClass();
      if (value instanceof Shareable || type.isArray() || type.getName().startsWith("java.")) {
        ConstantTwins.note(value, declarer, field);
        noteField(value, declarer, field);
      }
    }
    StaticValues.note(value, declarer, field);
  }

  /** Does {@link #note} for what comes straight from Kotlin's {@code setOf} or {@code mapOf}. */
  public static void noteReadOnly(Object value, Class<?> declarer, String field) {
    note(value, declarer, field);
    forget(value);
    ConstantTwins.noteReadOnly(value);
  }

  static void noteField(Object value, Class<?> declarer, String field) {
    KNOWN.putIfAbsent(value, new Constant(declarer, field));
  }

  /** A root's own value is shared as any other object, whatever else holds it. */
  public static void forget(Object root) {
    KNOWN.remove(root);
  }

  /** Tells whether an unshared object must not be shared as an ordinary one. */
  public static boolean contain(Object value) {
    Constant constant = KNOWN.get(value);
    return constant != null
        && !constant.declarer.refersTo(null)
        && Kinds.of(value.getClass()) instanceof Kind
        && !constant.isListed();
  }

  /** Tells whether an unshared object is stored by its name. */
  public static boolean travelsByName(Object value) {
    return contain(value) && requireNonNull(KNOWN.get(value)).isImmutable(value);
  }

  /** Tells whether any number of objects can hold this one, with nothing stored for it. */
  public static boolean canBeCommon(Object value) {
    return Shared.handleOf(value) != null
        || travelsByName(value)
        || (Kinds.of(value.getClass()) instanceof ValueKind && Immutability.holdsFor(value));
  }

  /** Throws if an unshared object or a value is a constant that must not be stored. */
  public static void requireStorable(Object value) {
    Constant constant = KNOWN.get(value);
    if (constant == null || constant.declarer.refersTo(null) || constant.isListed()) {
      return;
    } else if (!constant.isImmutable(value)) {
      throw new UnshareableException(
          ("It is the static field %1$s.%2$s, of which each node has its own, and it can change."
                  + " Get it from heap.root, make it immutable, or store a copy. If each node's is"
                  + " meant to be another object, list it in %3$s: %1$s#%2$s = shared.")
              .formatted(constant.declarer().getName(), constant.field, Woven.FIELDS_FILE));
    }
    // Any other value is read with no initializer.
    String culprit =
        contain(value) || Sentinels.contain(value)
            ? InitializerEffects.findFor(constant.declarer())
            : null;
    if (culprit != null) {
      throw new UnshareableException(
          ("It is the static field %s.%s. A node that read it would run the static initializer of"
                  + " %s, which locks or writes shared state, in the midst of its own work. %s")
              .formatted(
                  constant.declarer().getName(),
                  constant.field,
                  culprit,
                  ConstantName.howToMove(constant.declarer(), constant.field)));
    }
  }

  /** Returns a constant's name, which is the same on every node, or null for any other object. */
  public static @Nullable String nameOf(Object value) {
    return travelsByName(value) ? requireNonNull(KNOWN.get(value)).heapName().toString() : null;
  }

  static List<String> heapNameOf(Object constant) {
    return requireNonNull(KNOWN.get(constant)).heapName();
  }

  /** Does {@link #nameOf} for a shared object, which has one only if it is a constant's copy. */
  public static @Nullable String nameOfCopy(Object shared) {
    List<String> name = COPIES.get(shared);
    return name == null ? null : name.toString();
  }

  /** Tells whether two objects are copies of one constant, as two JVMs stored it. */
  public static boolean areOne(@Nullable Object one, @Nullable Object other) {
    if (one == null || other == null || one.getClass() != other.getClass() || COPIES.isEmpty()) {
      return false;
    }
    List<String> name = Shared.handleOf(one) == null ? null : COPIES.get(one);
    return name != null && name.equals(COPIES.get(other)) && SameData.isIn(other, one);
  }

  /** Returns the slot value for a shared object. A constant's copy goes on with its name. */
  static Object withName(@Nullable Object shared, Handle handle) {
    List<String> name = shared == null ? null : COPIES.get(shared);
    return name == null
        ? handle
        : new Composite(Kinds.typeOf(KIND), name.get(0), name.get(1), handle);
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
    List<String> name = constant.heapName();
    long expiries = Shared.node().expiries();
    if (constant.copy == null || constant.copiedIn != expiries) {
      constant.copy = copyOf(value);
      constant.copiedIn = expiries;
      nameMonitor(value, name);
    }
    return new @Nullable Object[] {name.get(0), name.get(1), constant.copy};
  }

  private static Object copyOf(Object value) {
    if (Kinds.of(value.getClass()) instanceof KindWithFields kind) {
      return kind.copyOfUnshared(value);
    }
    Class<?> element = value.getClass().getComponentType();
    return element == null ? new Object() : Array.newInstance(element, 0);
  }

  @Override
  public Object make(@Nullable Object[] parts) {
    List<String> name =
        List.of((String) requireNonNull(parts[0]), (String) requireNonNull(parts[1]));
    Object copy = parts[2];
    if (copy == null) {
      return requireFound(name);
    }
    Object own = find(name);
    if (own != null && standsFor(own, copy)) {
      return own;
    }
    LibraryTypes.noteCopyOf(copy.getClass());
    COPIES.putIfAbsent(copy, name);
    Object first = FIRST_COPIES.offer(List.of(name, Shared.node().expiries()), copy);
    return first != copy && standsFor(first, copy) ? first : copy;
  }

  /** An earlier agent stored no copy of a constant with no fields. */
  private static Object requireFound(List<String> name) {
    Object own = find(name);
    if (own == null) {
      throw OtherVersion.refusal(
          ("The heap holds the constant %s.%s, which this node lacks. Put it back or, if it has"
                  + " been renamed, list it in %s.")
              .formatted(name.get(0), name.get(1), Renames.FILE));
    }
    return own;
  }

  private static boolean standsFor(Object own, Object copy) {
    Set<Object> comparing = COMPARING.get();
    if (!comparing.add(copy)) {
      return false;
    }
    try {
      return SameData.isIn(own, copy);
    } finally {
      comparing.remove(copy);
    }
  }

  /** Returns this node's constant, or null if it has none. */
  private static @Nullable Object find(List<String> name) {
    // Not computeIfAbsent: reading the field may run an initializer that reads constants.
    Object own = FOUND.get(name);
    Field field = own == null ? fieldOf(name) : null;
    if (field == null) {
      return own;
    }
    own = ConstantFields.read(field);
    if (own == null
        || !(own instanceof Shareable
            || own.getClass() == Object.class
            || Immutability.isEmptyArray(own))) {
      return null;
    }
    nameMonitor(own, name);
    FOUND.put(name, own);
    return own;
  }

  /** Until the node has stored or read a constant, only its own statics can lead to that. */
  private static void nameMonitor(Object constant, List<String> name) {
    MonitorNames.giveToConstant(constant, String.join(".", name));
  }

  private static @Nullable Field fieldOf(List<String> name) {
    Optional<Field> known = FIELDS.get(name);
    if (known == null) {
      known = ConstantName.fieldOf(name);
      FIELDS.put(name, known);
    }
    return known.orElse(null);
  }
}
