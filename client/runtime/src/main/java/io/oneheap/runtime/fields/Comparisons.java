package io.oneheap.runtime.fields;

import io.oneheap.runtime.types.JoinedHeap;
import org.jspecify.annotations.Nullable;

/** What woven code calls in place of {@code ==}. See {@link StringCopies}. Not for programs. */
public final class Comparisons {
  private Comparisons() {}

  public static boolean isSame(@Nullable Object one, @Nullable Object other) {
    return one == other
        || (one instanceof String text
            && other instanceof String otherText
            && JoinedHeap.exists()
            && StringCopies.areCopies(text, otherText));
  }
}
