package io.oneheap.runtime.fields;

import io.oneheap.runtime.jvm.HashHeaders;
import io.oneheap.runtime.sharing.ConstantTwins;
import io.oneheap.runtime.sharing.ConstantValues;
import io.oneheap.runtime.sharing.HeapBoxes;
import io.oneheap.runtime.sharing.HeapStrings;
import io.oneheap.runtime.sharing.LibraryTypes;
import io.oneheap.runtime.sharing.LightKinds;
import io.oneheap.runtime.sharing.StandIns;
import io.oneheap.runtime.sharing.StaticConstants;
import io.oneheap.runtime.sharing.ValueInstances;
import org.jspecify.annotations.Nullable;

/** What woven code calls in place of {@code ==}. Not for programs. */
public final class Comparisons {
  /** Not volatile: whoever has a copy has got it after this was set. */
  private static boolean isJoined;

  private Comparisons() {}

  public static boolean isSame(@Nullable Object one, @Nullable Object other) {
    return one == other || (one != null && other != null && isJoined && areOne(one, other));
  }

  /** Does {@link #isSame} where one side has a library's own type, as no string or box has. */
  public static boolean isSameOfLibraryType(@Nullable Object one, @Nullable Object other) {
    return one == other || (isJoined && LibraryTypes.haveCopies() && isSame(one, other));
  }

  /** Does {@link #isSame} in an identity table, which may never meet a key with another hash. */
  public static boolean isSameKey(@Nullable Object one, @Nullable Object other) {
    return one == other
        || (one != null
            && StandIns.identityHashOf(one) == StandIns.identityHashOf(other)
            && isSame(one, other));
  }

  /** Precedes the first value that the node reads or stores. */
  public static void start() {
    HeapStrings.start();
    LightKinds.start();
    // Loads what a comparison needs, since a class loader may make one.
    areCopies(new Object(), new Object());
    areOne(new Object(), new Object());
    LibraryTypes.haveCopies();
    isJoined = true;
  }

  /** Where the JIT knows the classes, it keeps little or none of this. */
  private static boolean areOne(Object one, Object other) {
    if (one instanceof String text) {
      return other instanceof String otherText && HeapStrings.areOne(text, otherText);
    }
    return !(one instanceof Enum || one instanceof Class)
        && (one.getClass() == other.getClass() || ConstantValues.haveCopies())
        && !HashHeaders.isUnhashed(one)
        && areCopies(one, other);
  }

  /** Each of these kinds of copy has been hashed, as few other objects have. */
  private static boolean areCopies(Object one, Object other) {
    return ConstantTwins.are(one, other)
        || StaticConstants.areOne(one, other)
        || ConstantValues.areOne(one, other)
        || HeapBoxes.areInterchangeable(one, other)
        || ValueInstances.areOne(one, other);
  }
}
