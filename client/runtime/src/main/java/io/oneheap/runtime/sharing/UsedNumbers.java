package io.oneheap.runtime.sharing;

import io.oneheap.node.state.Handle;
import io.oneheap.node.strand.SeenValues;
import io.oneheap.node.strand.SeenValues.Count;
import io.oneheap.node.strand.SeenValues.Seen;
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
    /** The atomic's id, or 0 for a size. */
    final long atomic;

    /** Null for an atomic, or if no size was noted. */
    @Nullable Count count;

    /** The note of the read itself. */
    @Nullable Seen read;

    long value;

    Answer(long atomic) {
      this.atomic = atomic;
    }
  }

  private UsedNumbers() {}

  /** Precedes a question about a whole collection. Returns null if its answer is not noted. */
  public static @Nullable Object beforeSize(@Nullable Object collection) {
    if (collection instanceof Shareable shareable
        && shareable.oneheapHandle() != null
        && ThreadLocks.current().any()
        && isStandIn(collection.getClass())) {
      Places.values().counted = null;
      return new Answer(0);
    }
    return null;
  }

  /** The program's own class may work its size out from any others. */
  private static boolean isStandIn(Class<?> type) {
    return type.getName().startsWith("io.oneheap.runtime.") || Proxy.isProxyClass(type);
  }

  /** Precedes an atomic's {@code get}, likewise. */
  public static @Nullable Object beforeGet(@Nullable Object atomic) {
    Handle handle = atomic == null ? null : Shared.handleByIdentity(atomic);
    return handle != null && ThreadLocks.current().any() ? new Answer(handle.id()) : null;
  }

  /** Follows that call. Nothing rests on a size but what {@link #compared} will tell. */
  public static void answered(long value, @Nullable Object token) {
    if (token instanceof Answer answer) {
      SeenValues values = Places.values();
      Count count = values.counted;
      answer.value = value;
      if (answer.atomic != 0) {
        answer.read = values.get(answer.atomic, 0);
      } else if (count != null) {
        answer.count = count;
        answer.read = values.get(count.id(), SeenValues.LENGTH);
        values.restore(count.id(), SeenValues.LENGTH, count.before());
      }
    }
  }

  /** Precedes a comparison. For an atomic, it is one that leads to an addition if it holds. */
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
        require(count.id(), SeenValues.LENGTH, lengthAt(count, answer.value), needed);
      } else if (holds) {
        require(answer.atomic, SeenValues.GUARD, answer.value, answer.read.between(least, most));
      }
    }
  }

  private static long lengthAt(Count count, long size) {
    if (size < 0 || size > Integer.MAX_VALUE) {
      return size < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
    }
    return count.whenEmpty() + size * count.perElement();
  }

  /** What earlier answers need is still needed, unless this one has shown it to be false. */
  private static void require(long id, long place, long digest, Seen needed) {
    Seen before = Places.values().get(id, place);
    Seen all =
        before == null || !before.admits(digest)
            ? needed
            : needed.between(
                Math.max(before.least(), needed.least()), Math.min(before.most(), needed.most()));
    Places.values().put(id, place, all);
  }
}
