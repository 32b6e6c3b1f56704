package io.oneheap.runtime.sharing;

import io.oneheap.node.state.Boxes;
import io.oneheap.runtime.jvm.WeakIdentityMap;
import io.oneheap.runtime.jvm.WeakValueMap;
import org.jspecify.annotations.Nullable;

/**
 * Java lets boxing give one instance for each number, however large. So for {@code ==} and for
 * monitors, equal boxes count as one, which hides that the heap copies them. Only a box that was
 * made with {@code new} is sure to differ from all others, and it still does. Not for programs.
 */
public final class HeapBoxes {
  private static final WeakIdentityMap<Boolean> MADE_WITH_NEW = new WeakIdentityMap<>(gone -> {});
  private static final WeakValueMap MONITORS = new WeakValueMap();

  private record Key(Class<?> type, long bits) {}

  private HeapBoxes() {}

  /** Follows a box's constructor in woven code. */
  public static void constructed(Object box) {
    if (!isCached(box)) {
      MADE_WITH_NEW.putIfAbsent(box, true);
    }
  }

  /** Tells whether a value is a box that boxing gives only one instance of, in any JVM. */
  public static boolean isCached(Object value) {
    if (value instanceof Integer || value instanceof Long || value instanceof Short) {
      return ((Number) value).longValue() == ((Number) value).byteValue();
    }
    return value instanceof Boolean
        || value instanceof Byte
        || (value instanceof Character letter && letter <= Byte.MAX_VALUE);
  }

  /** Tells whether a value is a box of which boxing may make several. */
  public static boolean isUncached(@Nullable Object value) {
    return (value instanceof Number || value instanceof Character)
        && Shared.isSlotValue(value)
        && !isCached(value);
  }

  /** Tells whether two objects are boxes that count as one. */
  public static boolean areInterchangeable(Object one, @Nullable Object other) {
    return other != null
        && isUncached(one)
        && one.equals(other)
        && MADE_WITH_NEW.get(one) == null
        && MADE_WITH_NEW.get(other) == null;
  }

  /** Returns the object that has the monitor of another: itself, unless it is such a box. */
  public static Object monitorOf(Object object) {
    return isUncached(object) && MADE_WITH_NEW.get(object) == null
        ? MONITORS.offer(new Key(object.getClass(), Boxes.bitsOf(object)), object)
        : object;
  }
}
