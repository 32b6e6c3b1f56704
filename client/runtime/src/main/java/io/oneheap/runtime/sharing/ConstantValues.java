package io.oneheap.runtime.sharing;

import static java.util.Objects.requireNonNull;

import io.oneheap.node.object.Boxes;
import io.oneheap.runtime.jvm.HashHeaders;
import io.oneheap.runtime.jvm.OwnCode;
import io.oneheap.runtime.jvm.WeakIdentityMap;
import io.oneheap.runtime.jvm.WeakValueMap;
import io.oneheap.runtime.spi.Catalog;
import io.oneheap.runtime.spi.Shareable;
import io.oneheap.runtime.spi.ValueKind;
import io.oneheap.runtime.types.JdkConstants;
import io.oneheap.runtime.types.Kinds;
import io.oneheap.runtime.types.StableHash;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The values in static final fields, such as a box, a time, a comparator or a {@code List.of}. Each
 * is stored with a hash of its field's name, which tells it from an equal value.
 *
 * <p>A node reads its own constant if that has the same data, and holds no shared object. A read
 * runs no initializer, so the node may not have the constant yet. It then reads a copy that has the
 * same name, by which {@code ==}, identity maps, atomics and monitors know the two for one. Not for
 * programs.
 */
public final class ConstantValues implements ValueKind, Catalog {
  public static final ConstantValues KIND = new ConstantValues();

  /** The parts are the name, the value's own type and its parts. A box has this for a type. */
  private static final int BOX = -1;

  private static final int FIRST_PART = 2;

  /** Every JVM makes these only once, so they need no name. */
  private static final Object[] EMPTIES = {
    List.of(),
    Set.of(),
    Map.of(),
    Collections.emptyList(),
    Collections.emptySet(),
    Collections.emptyMap(),
    Optional.empty()
  };

  /** Those of this node's constants, and of copies. */
  private static final WeakIdentityMap<Long> NAMES = new WeakIdentityMap<>(gone -> {});

  private static final WeakValueMap OWN = new WeakValueMap();

  /** For each name that has had a copy, the instance whose monitor all of them use. */
  private static final WeakValueMap FIRST = new WeakValueMap();

  /** The classes of the copies, and of the constants that have one. */
  private static final Set<Class<?>> COPIED = ConcurrentHashMap.newKeySet();

  /** Not volatile: whoever has a copy has got it after this was set. */
  private static boolean haveCopies;

  private ConstantValues() {}

  public static boolean haveCopies() {
    return haveCopies;
  }

  /** Precedes a static initializer's store of a final field, and the hashing of its value. */
  static void note(Object value, Class<?> declarer, String field) {
    if (mayBeNamed(value)
        && !HeapBoxes.hasBeenInHeap(value)
        && Arrays.stream(EMPTIES).noneMatch(empty -> empty == value)) {
      long name = StableHash.ofText(ConstantName.textOf(declarer, field));
      give(name, value);
      OWN.offer(name, value);
      if (FIRST.get(name) != null) {
        noteCopied(value.getClass());
      }
    }
  }

  /** A value keeps its first name. That gives it the identity hash of its copies. */
  private static void give(long name, Object value) {
    HashHeaders.offer(value, Shared.identityHashFor(name));
    NAMES.putIfAbsent(value, name);
  }

  static boolean hasName(Object value) {
    return nameOf(value) != null;
  }

  /** Tells whether a value is stored with a name. */
  public static boolean contain(Object value) {
    return nameOf(value) != null
        && (Shared.isSlotValue(value)
            || (Kinds.of(value.getClass()) instanceof ValueKind kind
                && (!OwnCode.comparesByIdentity(value.getClass())
                    || ValueInstances.canHaveCopies(value, kind))
                && JdkConstants.nameOf(value) == null));
  }

  /** Tells whether two values are one constant, as two JVMs made it. */
  public static boolean areOne(@Nullable Object one, @Nullable Object other) {
    if (one == null || other == null || !COPIED.contains(one.getClass())) {
      return false;
    }
    Long name = nameOf(one);
    Long otherName = name == null ? null : nameOf(other);
    return name != null
        && otherName != null
        && (name.equals(otherName) || OWN.get(name) == other || OWN.get(otherName) == one)
        && (one.equals(other) || SameData.isIn(one, other));
  }

  /** Returns the object that has the monitor of another: itself, unless it is one of several. */
  static Object monitorOf(Object value) {
    Long name = haveCopies && COPIED.contains(value.getClass()) ? nameOf(value) : null;
    Object first = name == null ? value : FIRST.offer(name, value);
    return first != value && areOne(value, first) ? first : value;
  }

  /** A constant has been hashed, as few other values have. So those need no look-up. */
  private static @Nullable Long nameOf(Object value) {
    if (!mayBeNamed(value) || HashHeaders.isUnhashed(value)) {
      return null;
    }
    return NAMES.get(value);
  }

  private static boolean mayBeNamed(Object value) {
    if (value instanceof Shareable || value instanceof Enum || value instanceof Class) {
      return false;
    }
    return Shared.isSlotValue(value)
        ? HeapBoxes.isUncached(value)
        : value.getClass() != Object.class && !value.getClass().isArray();
  }

  @Override
  public String name() {
    return "constant value";
  }

  @Override
  public @Nullable ValueKind valueKindNamed(String name) {
    return name.equals(name()) ? this : null;
  }

  @Override
  public @Nullable Object[] parts(Object value) {
    Long name = requireNonNull(NAMES.get(value));
    if (Shared.isSlotValue(value)) {
      return new Object[] {name, BOX, copyOfBox(value)};
    }
    ValueKind kind = ((ValueKind) Kinds.of(value.getClass())).forInstance(value);
    @Nullable Object[] own = kind.parts(value);
    @Nullable Object[] parts = new Object[FIRST_PART + own.length];
    parts[0] = name;
    parts[1] = Kinds.typeOf(kind);
    System.arraycopy(own, 0, parts, FIRST_PART, own.length);
    return parts;
  }

  @Override
  public Object make(@Nullable Object[] parts) {
    Long name = (Long) requireNonNull(parts[0]);
    int type = (Integer) requireNonNull(parts[1]);
    @Nullable Object[] rest = Arrays.copyOfRange(parts, FIRST_PART, parts.length);
    Object copy =
        type == BOX ? copyOfBox(requireNonNull(rest[0])) : Kinds.valueKindOf(type).make(rest);
    Object own = OWN.get(name);
    if (own != null && !holdsShared(rest) && SameData.isIn(own, copy)) {
      return own;
    }
    if (own != null) {
      HashHeaders.offer(copy, System.identityHashCode(own));
      noteCopied(own.getClass());
    }
    give(name, copy);
    FIRST.offer(name, own != null ? own : copy);
    noteCopied(copy.getClass());
    haveCopies = true;
    return copy;
  }

  private static void noteCopied(Class<?> type) {
    if (!COPIED.contains(type)) {
      LibraryTypes.noteCopyOf(type);
      COPIED.add(type);
    }
  }

  static Object copyOfBox(Object box) {
    return Boxes.like(box, Boxes.bitsOf(box));
  }

  /** This node's constant would have its own object in that place, whose changes nobody sees. */
  private static boolean holdsShared(@Nullable Object @Nullable [] parts) {
    return parts != null && Arrays.stream(parts).anyMatch(ConstantValues::isOrHoldsShared);
  }

  private static boolean isOrHoldsShared(@Nullable Object part) {
    return part != null
        && !Shared.isSlotValue(part)
        && (Shared.handleOf(part) != null || holdsShared(Shared.partsOfValue(part)));
  }
}
