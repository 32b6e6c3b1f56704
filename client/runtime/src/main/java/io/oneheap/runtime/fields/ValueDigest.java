package io.oneheap.runtime.fields;

import io.oneheap.UnshareableException;
import io.oneheap.node.object.Handle;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.spi.Kind;
import io.oneheap.runtime.spi.ValueKind;
import io.oneheap.runtime.types.Kinds;
import io.oneheap.runtime.types.StableHash;
import java.lang.reflect.Array;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A hash of a cached value that is the same on every node. A shared object counts by its id, so a
 * live view of one has the same hash whatever it shows. It runs none of the program's code.
 */
final class ValueDigest {
  private static final int MOST_DEPTH = 4;

  private ValueDigest() {}

  static int of(@Nullable Object value) {
    return Long.hashCode(of(value, new ArrayDeque<>()));
  }

  /** Tells whether a value is made of strings, boxes and enum constants alone. */
  static boolean isPlain(@Nullable Object value) {
    if (value == null || Shared.isSlotValue(value) || value instanceof Enum) {
      return true;
    }
    return Kinds.of(value.getClass()) instanceof ValueKind kind
        && partsOf(value, kind).stream().allMatch(ValueDigest::isPlain);
  }

  /** {@code path} has the objects that lead to the value. */
  @SuppressWarnings("ReferenceEquality")
  private static long of(@Nullable Object value, Deque<Object> path) {
    if (value == null || Shared.isSlotValue(value)) {
      return StableHash.ofText(String.valueOf(value));
    } else if (value instanceof Enum<?> constant) {
      return StableHash.ofText(constant.name());
    }
    Handle handle = Shared.handleOf(value);
    if (handle != null) {
      return StableHash.ofBits(handle.id());
    } else if (path.size() == MOST_DEPTH || path.stream().anyMatch(each -> each == value)) {
      return 0;
    }
    boolean hasOrder = !(value instanceof Set || value instanceof Map);
    long hash = 0;
    path.push(value);
    for (Object part : partsOf(value)) {
      long next = of(part, path);
      hash = hasOrder ? StableHash.combine(hash, next) : hash + next;
    }
    path.pop();
    return hash;
  }

  /** An object of any other kind has none, so all such count as equal. */
  private static Collection<?> partsOf(Object value) {
    Object kind = Kinds.of(value.getClass());
    if (value.getClass().isArray()) {
      return IntStream.range(0, Array.getLength(value)).mapToObj(i -> Array.get(value, i)).toList();
    } else if (kind instanceof Layout layout) {
      return Arrays.asList(layout.realValues(value));
    } else if (kind instanceof ValueKind own && (value instanceof Collection || isJdks(value))) {
      return partsOf(value, own);
    } else if (kind instanceof Kind && value instanceof Map<?, ?> map) {
      return map.entrySet().stream().map(it -> new Object[] {it.getKey(), it.getValue()}).toList();
    }
    return kind instanceof Kind && value instanceof Collection<?> all ? all : List.of();
  }

  private static List<?> partsOf(Object value, ValueKind kind) {
    try {
      return Arrays.asList(kind.forInstance(value).parts(value));
    } catch (UnshareableException e) {
      return List.of(); // A cache need not be fit for sharing.
    }
  }

  private static boolean isJdks(Object value) {
    return value.getClass().getClassLoader() == null;
  }
}
