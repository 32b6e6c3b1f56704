package io.oneheap.runtime;

import io.oneheap.UnshareableException;
import java.nio.Buffer;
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

  /** Throws if a buffer wraps an array that has become shared since. */
  public static void checkBuffer(@Nullable Buffer buffer) {
    if (buffer != null && !Identities.isEmpty() && buffer.hasArray()) {
      refuse(buffer.array(), "a buffer that wrapped it before it was shared. Share array.clone()");
    }
  }
}
