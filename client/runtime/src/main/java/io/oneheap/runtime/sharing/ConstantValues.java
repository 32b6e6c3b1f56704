package io.oneheap.runtime.sharing;

import io.oneheap.runtime.jvm.HashHeaders;
import io.oneheap.runtime.types.JoinedHeap;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A number or a time from the heap is {@code ==} to an equal static constant of the program's, as
 * it is to one of the JDK's. A read cannot return that constant, since its class may not be
 * initialised yet. So it marks the value by its identity hash, which takes no memory. Not for
 * programs.
 */
public final class ConstantValues {
  private ConstantValues() {}

  /** Follows the making of a value from the heap. */
  static void mark(Object made) {
    if (isCovered(made)) {
      HashHeaders.offer(made, markOf(made));
    }
  }

  /** Tells whether one is a constant, and the other an equal value from the heap. */
  public static boolean areOne(@Nullable Object one, @Nullable Object other) {
    return one != null
        && other != null
        && one.getClass() == other.getClass()
        && isCovered(one)
        && JoinedHeap.exists()
        && one.equals(other)
        && (standsFor(one, other) || standsFor(other, one));
  }

  private static boolean standsFor(Object read, Object constant) {
    return System.identityHashCode(read) == markOf(read) && StaticConstants.isNoted(constant);
  }

  private static int markOf(Object value) {
    return Shared.identityHashFor(value.hashCode());
  }

  private static boolean isCovered(Object value) {
    Class<?> type = value.getClass();
    return type == BigDecimal.class
        || type == BigInteger.class
        || type == UUID.class
        || type == URI.class
        || (!(value instanceof Enum) && type.getPackageName().equals("java.time"));
  }
}
