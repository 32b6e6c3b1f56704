package io.oneheap.runtime.sharing;

import io.oneheap.runtime.spi.KindWithFields;
import io.oneheap.runtime.spi.ValueKind;
import io.oneheap.runtime.types.Kinds;
import java.lang.reflect.Array;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether this node's constant may be read in place of a stored one: it has the same classes
 * and data, all the way down, and cannot change. A program's {@code equals} may leave some out, so
 * it does not decide.
 */
final class SameData {
  /** The stored object that each of this node's was matched with. That ends a cycle. */
  private final IdentityHashMap<Object, Object> matched = new IdentityHashMap<>();

  private SameData() {}

  static boolean isIn(Object own, Object stored) {
    return (own.getClass() == Object.class && stored.getClass() == Object.class)
        || new SameData().match(own, stored);
  }

  /** Does {@link #isIn} for two objects, either of which may be the stored one. */
  static boolean isInBoth(Object one, Object other) {
    return Shared.handleOf(other) != null ? isIn(one, other) : isIn(other, one);
  }

  private boolean match(@Nullable Object own, @Nullable Object stored) {
    if (own == stored || own == null || stored == null) {
      return own == stored;
    } else if (Shared.isSlotValue(own) || own instanceof Enum) {
      return own.equals(stored);
    } else if (Kinds.of(own.getClass()) instanceof ValueKind kind) {
      return Kinds.of(stored.getClass()) instanceof ValueKind other
          && kind.name().equals(other.name())
          && matchValues(kind, own, stored);
    } else if (own.getClass() != stored.getClass()
        || (Shared.handleOf(stored) == null && StaticConstants.contain(stored))) {
      return false; // What was read may be another of this node's constants.
    } else if (Immutability.isGuavas(own)) {
      return matchAll(Immutability.elementsOf(own), Immutability.elementsOf(stored));
    } else if (Kinds.of(own.getClass()) instanceof KindWithFields kind) {
      return matched.put(own, stored) == stored || matchFields(kind, own, stored);
    }
    if (Kinds.of(own.getClass()) instanceof Kinds.Refusal) {
      return own.equals(stored); // A library's immutable object, which a web session has stored.
    }
    // A plain object inside a constant is a lock, and so is not the other node's.
    return own.getClass().isArray() && Array.getLength(own) + Array.getLength(stored) == 0;
  }

  /** A set or a map lists its parts in another order in each JVM. */
  private boolean matchValues(ValueKind kind, Object own, Object stored) {
    if (own instanceof Set<?> ours && stored instanceof Set<?> theirs) {
      return ours.size() == theirs.size() && theirs.stream().allMatch(each -> isAmong(each, ours));
    } else if (own instanceof Map<?, ?> ours && stored instanceof Map<?, ?> theirs) {
      return ours.size() == theirs.size()
          && theirs.entrySet().stream()
              .allMatch(
                  entry ->
                      isAmong(entry.getKey(), ours.keySet())
                          && match(ours.get(entry.getKey()), entry.getValue()));
    }
    return matchAll(kind.parts(own), kind.parts(stored));
  }

  private boolean matchAll(@Nullable Object[] ours, @Nullable Object[] theirs) {
    return ours.length == theirs.length
        && IntStream.range(0, ours.length).allMatch(i -> match(ours[i], theirs[i]));
  }

  private boolean isAmong(@Nullable Object stored, Set<?> ours) {
    if (stored == null) {
      return ours.stream().anyMatch(each -> each == null);
    }
    return Shared.isSlotValue(stored)
        ? ours.contains(stored)
        : ours.stream().anyMatch(each -> stored.equals(each) && match(each, stored));
  }

  /** A field that the stored version of the class lacked does not count. */
  private boolean matchFields(KindWithFields kind, Object own, Object stored) {
    @Nullable Object[] ours = kind.finalContents(own);
    @Nullable Object[] theirs = kind.finalContents(stored);
    return ours != null
        && theirs != null
        && IntStream.range(0, ours.length)
            .allMatch(i -> kind.isOlderThanField(stored, i) || match(ours[i], theirs[i]));
  }
}
