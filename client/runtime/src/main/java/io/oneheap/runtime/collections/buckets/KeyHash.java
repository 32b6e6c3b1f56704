package io.oneheap.runtime.collections.buckets;

import static io.oneheap.runtime.types.StableHash.combine;
import static io.oneheap.runtime.types.StableHash.ofBits;
import static io.oneheap.runtime.types.StableHash.ofText;

import io.oneheap.UnshareableException;
import io.oneheap.node.object.Handle;
import io.oneheap.runtime.collections.maps.SharedMap;
import io.oneheap.runtime.collections.values.Immutable;
import io.oneheap.runtime.fields.Hashes;
import io.oneheap.runtime.sharing.Constants;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.sharing.StaticConstants;
import io.oneheap.runtime.spi.Shareable;
import io.oneheap.runtime.types.Kinds;
import io.oneheap.runtime.types.RegisteredValue;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Hashes a concurrent map's key to the same number in every JVM, whenever keys are equal. A key's
 * class is left out: {@code equals} tells apart the few keys that collide.
 */
final class KeyHash {
  /** The hash of a key that no shared map can have. Every other hash is odd. */
  static final long NONE = 0;

  private KeyHash() {}

  /** Returns {@link #NONE} if the key is of a refused class, or holds an unshared identity. */
  static long of(@Nullable Object key) {
    return of(key, false);
  }

  /** Does {@link #of}, but takes each registered value by its {@code hashCode}, not its text. */
  static long byHashCodes(Object key) {
    return of(key, true);
  }

  static boolean hasRegisteredValue(Object key) {
    for (Class<?> type : editableClassesIn(key)) {
      if (Kinds.of(type) instanceof RegisteredValue) {
        return true;
      }
    }
    return false;
  }

  private static long of(@Nullable Object key, boolean byHashCodes) {
    long scalar = ofScalar(key);
    if (key == null || scalar != NONE) {
      return scalar;
    }
    if (Equality.of(key.getClass()).isIdentity()) {
      Handle handle = Shared.handleOf(key);
      String constant = handle == null ? Constants.nameOf(key) : StaticConstants.nameOfCopy(key);
      if (constant != null) {
        return ofText(constant);
      }
      return handle == null ? NONE : ofBits(handle.id());
    } else if (byHashCodes && Kinds.of(key.getClass()) instanceof RegisteredValue) {
      return ofBits(key.hashCode());
    }
    @Nullable Object[] parts = partsOf(key);
    if (parts == null) {
      return hashesItself(key) ? ofBits(key.hashCode()) : NONE;
    }
    return ofParts(parts, key instanceof Set || key instanceof Map, byHashCodes);
  }

  /** Tells whether the key has a part that is no immutable value, and that passes the test. */
  static boolean hasChangeablePart(@Nullable Object key, Predicate<Object> test) {
    if (key == null || ofScalar(key) != NONE) {
      return false;
    }
    @Nullable Object[] parts = Equality.of(key.getClass()).isIdentity() ? null : partsOf(key);
    if (parts == null) {
      return test.test(key);
    }
    for (Object part : parts) {
      if (hasChangeablePart(part, test)) {
        return true;
      }
    }
    return false;
  }

  static boolean hasIdentity(Object key) {
    return hasChangeablePart(key, part -> Equality.of(part.getClass()).isIdentity());
  }

  /** Returns the classes in a key whose code, which a release may edit, decides its hash. */
  static List<Class<?>> editableClassesIn(Object key) {
    if (Shared.isSlotValue(key)) {
      return List.of();
    }
    List<Class<?>> classes = new ArrayList<>(2);
    addEditableClasses(key, classes);
    return classes;
  }

  private static void addEditableClasses(@Nullable Object part, List<Class<?>> classes) {
    if (part == null || ofScalar(part) != NONE) {
      return;
    }
    Class<?> type = part.getClass();
    if ((part instanceof Shareable || Kinds.of(type) instanceof RegisteredValue)
        && !classes.contains(type)) {
      classes.add(type);
    }
    @Nullable Object[] parts = Equality.of(type).isIdentity() ? null : partsOf(part);
    for (int i = 0; parts != null && i < parts.length; i++) {
      addEditableClasses(parts[i], classes);
    }
  }

  /** Tells whether a key with an {@code equals} of its own has a {@code hashCode} that will do. */
  private static boolean hashesItself(Object key) {
    return (key instanceof Shareable || key instanceof Date) && Hashes.isSameOnAllNodes(key);
  }

  private static long ofScalar(@Nullable Object key) {
    if (key instanceof String text) {
      return ofText(text);
    } else if (key instanceof Long
        || key instanceof Integer
        || key instanceof Short
        || key instanceof Byte) {
      return ofBits(((Number) key).longValue());
    } else if (key instanceof Enum<?> constant) {
      return ofText(Shared.heapNameOf(constant));
    } else if (key instanceof Class<?> type) {
      return ofText(Kinds.heapNameOf(type));
    } else if (key instanceof Double || key instanceof Float) {
      return ofBits(Double.doubleToLongBits(((Number) key).doubleValue()));
    } else if (key instanceof Character character) {
      return ofBits(character);
    } else if (key instanceof Boolean flag) {
      return ofBits(flag ? 1 : 0);
    }
    return key == null ? ofBits(0) : NONE;
  }

  /** Throws unless the key, once shared, has a hash that will never change. */
  static void requireStable(@Nullable Object key) {
    if (key == null
        || ofScalar(key) != NONE
        || (Equality.of(key.getClass()).isIdentity() && Shared.partsOfValue(key) == null)) {
      return;
    }
    @Nullable Object[] parts = partsOf(key);
    if (parts == null && hashesItself(key)) {
      return;
    } else if (parts == null
        || isMutableCollection(key)
        || isEntryWithOwnEquality(key)
        || Equality.of(key.getClass()).isIdentity()) {
      throw new UnshareableException(
          key.getClass().getName()
              + " cannot be, or be part of, a shared ConcurrentHashMap's key: its hash could differ"
              + " between nodes. Use a string, box, enum, List.of or record, a class of your own"
              + " that hashes only such parts, or a HashMap under a lock.");
    }
    for (Object part : parts) {
      requireStable(part);
    }
  }

  private static boolean isMutableCollection(Object key) {
    return (key instanceof Collection || key instanceof Map)
        && Immutable.ALL.stream().noneMatch(kind -> kind.covers(key.getClass()));
  }

  /** An entry is placed by its key and its value, which suits only {@link Map.Entry}'s rule. */
  private static boolean isEntryWithOwnEquality(Object key) {
    return key instanceof Map.Entry<?, ?> entry
        && key instanceof Shareable
        && Equality.of(key.getClass()).accessors() == null
        && key.hashCode()
            != (Objects.hashCode(entry.getKey()) ^ Objects.hashCode(entry.getValue()));
  }

  /** Returns what the key's equality rests on, or null if that is not known. */
  private static @Nullable Object @Nullable [] partsOf(Object key) {
    if (key instanceof List<?> || key instanceof Set<?>) {
      return ((Collection<?>) key).toArray();
    } else if (key instanceof Map<?, ?> map) {
      return SharedMap.pairs(map);
    } else if (key instanceof Map.Entry<?, ?> entry) {
      return new @Nullable Object[] {entry.getKey(), entry.getValue()};
    } else if (key instanceof StackTraceElement frame) {
      return new Object[] {frame.getClassName(), frame.getLineNumber()};
    } else if (key instanceof URI uri) {
      // Equal URIs may differ in case, and in how they write a port.
      String rest =
          uri.isOpaque() ? uri.getRawSchemeSpecificPart() : uri.getRawPath() + uri.getRawQuery();
      return new Object[] {(uri.getHost() + rest).toLowerCase(Locale.ROOT)};
    } else if (key instanceof Record) {
      return Equality.of(key.getClass()).components(key);
    }
    return Shared.partsOfValue(key);
  }

  private static long ofParts(@Nullable Object[] parts, boolean unordered, boolean byHashCodes) {
    long hash = parts.length;
    for (Object part : parts) {
      long partHash = of(part, byHashCodes);
      if (partHash == NONE) {
        return NONE;
      }
      hash = unordered ? hash + partHash : combine(hash, partHash);
    }
    return ofBits(hash);
  }
}
