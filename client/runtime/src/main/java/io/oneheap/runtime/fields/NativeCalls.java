package io.oneheap.runtime.fields;

import io.oneheap.runtime.arrays.ArrayCalls;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.sharing.Unwoven;
import io.oneheap.runtime.spi.KindWithFields;
import io.oneheap.runtime.spi.Shareable;
import io.oneheap.runtime.types.JoinedHeap;
import io.oneheap.runtime.types.Kinds;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What woven code calls before a native method. Native code uses real fields and elements, which
 * are dead in a shared object, and it can follow references. Not for programs.
 */
public final class NativeCalls {
  private NativeCalls() {}

  /** Throws if the receiver or an argument is, or leads to, a shared object or array. */
  public static void give(@Nullable Object value, String callee) {
    if (value == null) {
      return;
    } else if (hasFields(value)) {
      Unwoven.refuse(value, "the native method " + callee + ". Pass an unshared copy");
    }
    ArrayCalls.giveAway(value, callee);
    if (JoinedHeap.exists()) {
      refuseParts(value, callee);
    }
  }

  private static void refuseParts(Object whole, String callee) {
    Deque<Object> unopened = new ArrayDeque<>(2);
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>(2));
    for (Object next = whole; next != null; next = unopened.poll()) {
      for (Object part : partsOf(next)) {
        if (part == null || Shared.isSlotValue(part) || !seen.add(part)) {
          continue;
        } else if (Shared.handleOf(part) != null
            && (part.getClass().isArray() || hasFields(part))) {
          Unwoven.refuse(
              part,
              "the native method %s, which could reach it through a %s. Pass only unshared copies, to a static method if that is its receiver"
                  .formatted(callee, whole.getClass().getTypeName()));
        }
        unopened.add(part);
      }
    }
  }

  private static boolean hasFields(Object value) {
    return value instanceof Shareable && Kinds.of(value.getClass()) instanceof KindWithFields;
  }

  /** Opens arrays, the JDK's collections and the objects of the named packages. */
  private static Collection<?> partsOf(Object value) {
    if (value instanceof Object[] elements) {
      return Arrays.asList(elements);
    } else if (value instanceof Shareable && Kinds.of(value.getClass()) instanceof Layout layout) {
      return layout.valuesOf(value, any -> true);
    } else if (!(value instanceof Shareable) && value.getClass().getClassLoader() != null) {
      return List.of();
    } else if (value instanceof Map<?, ?> map) {
      return List.of(map.keySet().toArray(), map.values().toArray());
    }
    return value instanceof Collection<?> elements ? Arrays.asList(elements.toArray()) : List.of();
  }
}
