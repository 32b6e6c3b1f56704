package io.oneheap.runtime.sharing;

import io.oneheap.UnshareableException;
import org.jspecify.annotations.Nullable;

/** Keeps shared objects from code that would use their dead state. Not for programs. */
public final class Unwoven {
  private Unwoven() {}

  /** Throws if the object is shared. {@code why} names the code, its flaw and a remedy. */
  public static void refuse(@Nullable Object object, String why) {
    if (object != null && Shared.handleOf(object) != null) {
      throw new UnshareableException(
          "Cannot use a shared " + object.getClass().getTypeName() + " in " + why + ".");
    }
  }

  /** Does {@link #refuse} faster for an array. */
  public static void refuseArray(@Nullable Object array, String why) {
    if (Identities.findArray(array) != null) {
      refuse(array, why);
    }
  }
}
