package io.oneheap.runtime.jvm;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.util.BitSet;

/**
 * Keeps an {@code int} with each {@code BigDecimal}, at first 0. HotSpot pads a decimal to a
 * multiple of eight bytes, which mostly leaves four that are zeroed and moved with the rest. With
 * compact headers it leaves none. Not for programs.
 */
public final class DecimalMarks {
  private static final long NOWHERE = -1;
  private static final boolean ARE_FREE = findOffset() != NOWHERE;

  /** Not final, so that the JIT treats the access as it does any whose place it does not know. */
  @SuppressWarnings("FieldCanBeFinal")
  private static long offset = findOffset();

  private DecimalMarks() {}

  public static boolean areFree() {
    return ARE_FREE;
  }

  /** Tells whether an object has room for a mark. A subclass may have a field there. */
  public static boolean fit(Object object) {
    return object.getClass() == BigDecimal.class && ARE_FREE;
  }

  /** Returns 0 for anything but a decimal with a mark. */
  public static int of(Object object) {
    return fit(object) ? JdkInternals.intAt(object, offset) : 0;
  }

  public static void give(Object decimal, int mark) {
    if (fit(decimal)) {
      JdkInternals.setInt(decimal, offset, mark);
    }
  }

  private static long findOffset() {
    if (!HashHeaders.canBeWritten()
        || Runtime.version().feature() > StringMarks.LATEST_KNOWN_JAVA) {
      return NOWHERE;
    }
    BitSet used = new BitSet();
    for (Field field : BigDecimal.class.getDeclaredFields()) {
      if (!Modifier.isStatic(field.getModifiers())) {
        int start = (int) JdkInternals.offsetOf(field);
        used.set(start, start + JdkInternals.sizeOf(field.getType()));
      }
    }
    int size = (used.length() + Long.BYTES - 1) & -Long.BYTES;
    int gap = used.nextClearBit(used.nextSetBit(0));
    boolean fits = gap % Integer.BYTES == 0 && used.get(gap, gap + Integer.BYTES).isEmpty();
    return fits && gap < size ? gap : NOWHERE;
  }
}
