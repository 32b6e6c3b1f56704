package io.oneheap.runtime.arrays;

import io.oneheap.UnshareableException;
import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;

/**
 * The arrays that went to a callee which may keep them and cannot be rewritten, such as a native
 * method. It would go on using the real elements, so they can never be shared. Thread-safe.
 */
final class KeptArrays {
  /** An array's {@code equals} is its identity. */
  private static final Map<Object, String> CALLEES =
      Collections.synchronizedMap(new WeakHashMap<>());

  private KeptArrays() {}

  static void note(Object array, String callee) {
    CALLEES.putIfAbsent(array, callee);
  }

  static void requireNotKept(Object array) {
    String callee = CALLEES.get(array);
    if (callee != null) {
      throw new UnshareableException(
          "It has been through "
              + callee
              + ", which may still use it where OneHeap cannot see. Share array.clone().");
    }
  }
}
