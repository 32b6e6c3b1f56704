package io.oneheap.runtime.sharing;

import io.oneheap.node.object.Boxes;
import io.oneheap.runtime.jvm.HashHeaders;
import io.oneheap.runtime.jvm.WeakIdentityMap;
import io.oneheap.runtime.jvm.WeakValueMap;
import io.oneheap.runtime.types.StableHash;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Java lets boxing give one instance for each number, however large. So two equal boxes that have
 * both been in the heap are {@code ==}, and all equal boxes have one monitor, which hides that the
 * heap copies them. A box that was made with {@code new} still differs from all others. Not for
 * programs.
 *
 * <p>A box shows that it has been in the heap by its identity hash, which takes no memory. The low
 * bits are random, so that equal boxes spread over an identity table, and the rest follow from
 * them.
 */
public final class HeapBoxes {
  private static final int RANDOM_BITS = 16;
  private static final int RANDOM_MASK = (1 << RANDOM_BITS) - 1;

  /** Those that have been in the heap, but were hashed or locked before. */
  private static final WeakIdentityMap<Boolean> UNMARKED = new WeakIdentityMap<>(gone -> {});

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

  /** Follows the read of a value from the heap, or precedes its store. */
  static void meet(@Nullable Object value) {
    if (value != null
        && isUncached(value)
        && HashHeaders.canBeWritten()
        && !HashHeaders.offer(value, markOf(value, ThreadLocalRandom.current().nextInt()))
        && !hasBeenInHeap(value)) {
      UNMARKED.putIfAbsent(value, true);
    }
  }

  static boolean hasBeenInHeap(Object value) {
    if (!isUncached(value) || !HashHeaders.canBeWritten() || HashHeaders.isUnhashed(value)) {
      return false;
    }
    int hash = System.identityHashCode(value);
    return hash == markOf(value, hash) || UNMARKED.get(value) != null;
  }

  private static int markOf(Object box, int random) {
    int low = random & RANDOM_MASK;
    return (Shared.identityHashFor(StableHash.combine(box.hashCode(), low)) & ~RANDOM_MASK) | low;
  }

  /** Tells whether two objects are boxes that count as one. */
  public static boolean areInterchangeable(Object one, @Nullable Object other) {
    return other != null
        && isUncached(one)
        && one.equals(other)
        && mayBeCopied(one)
        && mayBeCopied(other);
  }

  /** On a JVM where no box can be marked, any may have been in the heap. */
  private static boolean mayBeCopied(Object box) {
    return (hasBeenInHeap(box) || !HashHeaders.canBeWritten())
        && !ConstantValues.contain(box)
        && MADE_WITH_NEW.get(box) == null;
  }

  /** Returns the object that has the monitor of another: itself, unless it is one of several. */
  public static Object monitorOf(Object object) {
    return isUncached(object) && MADE_WITH_NEW.get(object) == null
        ? MONITORS.offer(new Key(object.getClass(), Boxes.bitsOf(object)), object)
        : ConstantValues.monitorOf(object);
  }
}
