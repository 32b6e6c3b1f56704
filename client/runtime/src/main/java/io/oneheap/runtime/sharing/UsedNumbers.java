package io.oneheap.runtime.sharing;

import io.oneheap.node.object.Handle;
import io.oneheap.node.section.SeenValues;
import io.oneheap.node.section.SeenValues.Count;
import io.oneheap.node.section.SeenValues.Seen;
import io.oneheap.runtime.spi.Shareable;
import java.lang.reflect.Proxy;
import org.jspecify.annotations.Nullable;

/**
 * Woven code tells here what it does with a collection's size or an atomic's value, under an
 * unshared lock. Another node's change then refuses an addition only if it would have altered the
 * outcome of a comparison. Not for programs.
 */
public final class UsedNumbers {
  // A comparison is the set of these for which it holds.
  public static final int BELOW = 1;
  public static final int EQUAL = 2;
  public static final int ABOVE = 4;

  /** One call's answer. Woven code keeps it in a variable. */
  private static final class Answer {
    /** Null if no number was noted. */
    @Nullable Count count;

    /** The note of the read itself. */
    @Nullable Seen read;

    long value;
  }

  private UsedNumbers() {}

  /** Precedes a question about a whole collection. Returns null if its answer is not noted. */
  public static @Nullable Object beforeSize(@Nullable Object collection) {
    if (collection instanceof Shareable shareable
        && shareable.oneheapHandle() != null
        && ThreadLocks.current().any()
        && isStandIn(collection.getClass())) {
      return newAnswer();
    }
    return null;
  }

  private static Answer newAnswer() {
    Places.values().counted = null;
    return new Answer();
  }

  /** The program's own class may work its size out from any others. */
  private static boolean isStandIn(Class<?> type) {
    return type.getName().startsWith("io.oneheap.runtime.") || Proxy.isProxyClass(type);
  }

  /** Precedes an atomic's {@code get}, likewise. */
  public static @Nullable Object beforeGet(@Nullable Object atomic) {
    Handle handle = atomic == null ? null : Shared.handleByIdentity(atomic);
    return handle != null && ThreadLocks.current().any() ? newAnswer() : null;
  }

  /** Follows that call. Nothing rests on its answer but what {@link #compared} will tell. */
  public static void answered(long value, @Nullable Object token) {
    if (token instanceof Answer answer) {
      SeenValues values = Places.values();
      Count count = values.counted;
      answer.value = value;
      if (count != null) {
        answer.count = count;
        answer.read = values.get(count.id(), SeenValues.LENGTH);
        values.restore(count.id(), SeenValues.LENGTH, count.before());
      }
    }
  }

  /** Precedes a comparison. */
  public static void compared(long bound, int comparison, @Nullable Object token) {
    if (token instanceof Answer answer && answer.read != null && Places.areNoted()) {
      int side = answer.value < bound ? BELOW : answer.value == bound ? EQUAL : ABOVE;
      boolean holds = (comparison & side) != 0;
      int alike = holds ? comparison : ~comparison;
      if ((alike & EQUAL) == 0) {
        alike = side; // Only the values that are next to this one count.
      }
      long least = (alike & BELOW) != 0 ? Long.MIN_VALUE : bound + ((alike & EQUAL) != 0 ? 0 : 1);
      long most = (alike & ABOVE) != 0 ? Long.MAX_VALUE : bound - ((alike & EQUAL) != 0 ? 0 : 1);
      Count count = answer.count;
      if (count != null) {
        Seen needed = answer.read.between(lengthAt(count, least), lengthAt(count, most));
        require(count.id(), lengthAt(count, answer.value), needed);
      }
    }
  }

  private static long lengthAt(Count count, long size) {
    long unbounded = size < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
    try {
      return size == unbounded
          ? size
          : Math.addExact(count.whenEmpty(), Math.multiplyExact(size, count.perElement()));
    } catch (ArithmeticException e) {
      return unbounded;
    }
  }

  /** What earlier answers need is still needed, unless this one has shown it to be false. */
  private static void require(long id, long digest, Seen needed) {
    Seen before = Places.values().get(id, SeenValues.LENGTH);
    Seen all =
        before == null || !before.admits(digest)
            ? needed
            : needed.between(
                Math.max(before.least(), needed.least()), Math.min(before.most(), needed.most()));
    Places.values().put(id, SeenValues.LENGTH, all);
  }
}
