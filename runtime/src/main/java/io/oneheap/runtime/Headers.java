package io.oneheap.runtime;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;

/**
 * Reads an object's header, to learn that nothing has asked for its identity hash. Asking is a call
 * into the JVM the first time, and most arrays die without one.
 */
final class Headers {
  /**
   * HotSpot keeps the hash in bits 8 to 38 or, from Java 24 on, 11 to 41. The rest of these are 0.
   */
  private static final long HASH_BITS = (1L << 42) - (1L << 8);

  /** In any other state, the hash may be kept elsewhere. */
  private static final long LOCK_BITS = 0b11;

  private static final long UNLOCKED = 0b01;

  private static final MethodHandle READ =
      JdkInternals.unsafe("getLong", methodType(long.class, Object.class, long.class));

  private Headers() {}

  static boolean mayHaveHash(Object object) {
    try {
      return ((long) READ.invokeExact(object, 0L) & (HASH_BITS | LOCK_BITS)) != UNLOCKED;
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("Unsafe.getLong throws nothing", e);
    }
  }
}
