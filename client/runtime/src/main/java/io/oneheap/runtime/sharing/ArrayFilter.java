package io.oneheap.runtime.sharing;

import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.jvm.JdkInternals;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Array;

/**
 * Tells by sort and length that an array is not shared. That keeps most arrays from {@link
 * Identities}, where their first lookup would pay for an identity hash, and their writes from a
 * fence. Until an array of a sort is shared, that sort costs compiled code nothing.
 */
public final class ArrayFilter {
  private static final int LENGTH_BITS = 12;
  private static final byte SEEN = 1;

  /** It was seen, and since then every thread has stopped once. */
  private static final byte ANNOUNCED = 2;

  private static final byte[] STATES = new byte[16 << LENGTH_BITS];

  /** The same table. The JIT cannot move a read through this field out of a loop. */
  private static volatile byte[] latestStates = STATES;

  private ArrayFilter() {}

  public static boolean mayBeShared(int sort, int length) {
    return (SharedSorts.mask() >> sort & 1) != 0 && STATES[index(sort, length)] != 0;
  }

  static boolean mayBeShared(Object object) {
    return SharedSorts.mask() != 0 && object.getClass().isArray() && STATES[indexOf(object)] != 0;
  }

  /**
   * Follows a write to real elements. If this returns false, any thread that shares the array will
   * see that write. If true, the same holds unless {@link Identities} has the array now.
   */
  public static boolean mayHaveRaced(int sort, int length) {
    return (SharedSorts.mask() >> sort & 1) != 0 && fenceIfSeen(sort, length);
  }

  private static boolean fenceIfSeen(int sort, int length) {
    if (latestStates[index(sort, length)] == 0) {
      return false;
    }
    VarHandle.fullFence();
    return true;
  }

  /** Precedes the first use of an array that came from the heap. */
  public static void admit(Object array) {
    int index = indexOf(array);
    if (latestStates[index] == 0) {
      Installation.get().rewriter().watchArrays(array.getClass(), Elements.of(array).sort());
      advance(index, SEEN);
    }
  }

  /** Precedes the sharing of an array, which other threads may be writing. */
  public static void announce(Object array) {
    int index = indexOf(array);
    if (latestStates[index] != ANNOUNCED) {
      admit(array);
      JdkInternals.stopEveryThreadOnce(); // A write that missed the state is visible after this.
      advance(index, ANNOUNCED);
    }
  }

  private static synchronized void advance(int index, byte state) {
    STATES[index] = (byte) Math.max(STATES[index], state);
    latestStates = STATES;
  }

  private static int indexOf(Object array) {
    return index(Elements.of(array).sort(), Array.getLength(array));
  }

  private static int index(int sort, int length) {
    return sort << LENGTH_BITS | (length & ((1 << LENGTH_BITS) - 1));
  }
}
