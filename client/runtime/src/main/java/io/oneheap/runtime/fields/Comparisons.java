package io.oneheap.runtime.fields;

import io.oneheap.runtime.sharing.ConstantTwins;
import io.oneheap.runtime.sharing.ConstantValues;
import io.oneheap.runtime.sharing.HeapBoxes;
import io.oneheap.runtime.sharing.HeapStrings;
import io.oneheap.runtime.sharing.StaticConstants;
import io.oneheap.runtime.types.JoinedHeap;
import org.jspecify.annotations.Nullable;

/** What woven code calls in place of {@code ==}. Not for programs. */
public final class Comparisons {
  private Comparisons() {}

  public static boolean isSame(@Nullable Object one, @Nullable Object other) {
    return one == other
        || ConstantTwins.are(one, other)
        || StaticConstants.areOne(one, other)
        || ConstantValues.areOne(one, other)
        || ((one instanceof String || one instanceof Number || one instanceof Character)
            && areInterchangeable(one, other));
  }

  /**
   * Does {@link #isSame} in an identity map, where only a key with the same hash is sure to be met.
   */
  public static boolean isSameKey(@Nullable Object one, @Nullable Object other) {
    return one == other
        || (System.identityHashCode(one) == System.identityHashCode(other) && isSame(one, other));
  }

  /** Loads what a comparison needs, since a class loader may make one. */
  public static void link() {
    isSame(new Object(), new Object());
    isSame("", 0);
  }

  private static boolean areInterchangeable(Object one, @Nullable Object other) {
    if (!JoinedHeap.exists()) {
      return false;
    }
    return one instanceof String text
        ? other instanceof String otherText && HeapStrings.areInterchangeable(text, otherText)
        : HeapBoxes.areInterchangeable(one, other);
  }
}
