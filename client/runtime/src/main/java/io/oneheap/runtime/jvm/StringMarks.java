package io.oneheap.runtime.jvm;

import java.lang.invoke.VarHandle;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Keeps a small number with each string, at first 0. HotSpot gives a string three one-byte fields,
 * and pads them to four. The number is in that fourth byte, which is zeroed and moved with the
 * rest. On a JVM whose layout is not known, a weak table stands in. Not for programs.
 */
public final class StringMarks {
  /** One of the three fields is the JVM's own, so reflection would not show a fourth. */
  static final int LATEST_KNOWN_JAVA = 25;

  private static final long NOWHERE = -1;
  private static final boolean ARE_FREE = findOffset() != NOWHERE;

  /** Not final, so that the JIT treats the access as it does any whose place it does not know. */
  @SuppressWarnings("FieldCanBeFinal")
  private static long offset = findOffset();

  private static final WeakIdentityMap<AtomicInteger> TABLE = new WeakIdentityMap<>(gone -> {});

  private StringMarks() {}

  /** Tells whether a mark takes no memory. */
  public static boolean areFree() {
    return ARE_FREE;
  }

  public static int of(String text) {
    if (ARE_FREE) {
      return JdkInternals.byteAt(text, offset);
    }
    AtomicInteger mark = TABLE.get(text);
    return mark == null ? 0 : mark.get();
  }

  /** Marks a string that no other thread knows. Marks must be {@link #areFree free}. */
  public static void giveToNew(String text, int mark) {
    JdkInternals.setByte(text, offset, (byte) mark);
    VarHandle.storeStoreFence();
  }

  public static boolean replace(String text, int expected, int mark) {
    if (ARE_FREE) {
      return JdkInternals.replaceByte(text, offset, (byte) expected, (byte) mark);
    }
    AtomicInteger fresh = new AtomicInteger();
    AtomicInteger known = TABLE.putIfAbsent(text, fresh);
    return (known != null ? known : fresh).compareAndSet(expected, mark);
  }

  private static long findOffset() {
    if (!HashHeaders.canBeWritten() || Runtime.version().feature() > LATEST_KNOWN_JAVA) {
      return NOWHERE;
    }
    long coder = JdkInternals.offsetOf(PrivateFields.field(String.class, "coder"));
    for (Field field : String.class.getDeclaredFields()) {
      if (!Modifier.isStatic(field.getModifiers())) {
        long distance = JdkInternals.offsetOf(field) - coder;
        if (distance == 2 || distance == 3) {
          return NOWHERE;
        }
      }
    }
    return coder % Integer.BYTES == 0 ? coder + 3 : NOWHERE;
  }
}
