package io.oneheap.runtime.fields;

import io.oneheap.runtime.sharing.ThreadReads;
import io.oneheap.runtime.sharing.UsedNumbers;
import io.oneheap.runtime.sharing.UsedNumbers.Range;
import io.oneheap.runtime.spi.Shareable;
import org.jspecify.annotations.Nullable;

/**
 * Does for a field what {@link UsedNumbers} does for a size. A {@linkplain Premises premise} that
 * is only compared or logged holds for as long as the outcomes do. Not for programs.
 */
public final class TestedFields {
  /** One read's number, and those that would have done as well. */
  static final class Tested {
    private long value;
    Range alike = new Range(Long.MIN_VALUE, Long.MAX_VALUE);
  }

  private TestedFields() {}

  /** Precedes such a read. Returns null if it is no premise. */
  public static @Nullable Object beforeField(@Nullable Object owner) {
    return owner instanceof Shareable shareable
            && shareable.oneheapHandle() != null
            && ThreadReads.mayHoldUnsharedLock()
        ? Premises.beforeTestedRead()
        : null;
  }

  /** Follows it. */
  public static void answered(long value, @Nullable Object token) {
    if (token instanceof Tested tested) {
      tested.value = value;
      Premises.afterTestedRead();
    }
  }

  /** Precedes a comparison. */
  public static void compared(long bound, int comparison, @Nullable Object token) {
    if (token instanceof Tested tested) {
      tested.alike = tested.alike.and(Range.alike(tested.value, bound, comparison));
    }
  }
}
