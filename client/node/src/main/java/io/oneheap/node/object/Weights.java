package io.oneheap.node.object;

import io.oneheap.protocol.Composite;
import io.oneheap.protocol.OutOfLine;
import io.oneheap.protocol.Ref;
import org.jspecify.annotations.Nullable;

/** Estimates the Java heap that a decoded value keeps alive. */
@OutOfLine
final class Weights {
  static final int BOX_BYTES = 24;

  /** A composite, its Java instance, and that instance's place in the runtime's table. */
  private static final int COMPOSITE_BYTES = 192;

  private Weights() {}

  /** A reference counts for its handle. */
  static long of(@Nullable Object value) {
    if (value instanceof String text) {
      return 44L + (isLatin1(text) ? 1L : 2L) * text.length();
    } else if (value instanceof Ref) {
      return Handle.WEIGHT_BYTES;
    } else if (value instanceof Composite composite) {
      // One with no parts, such as a null's marker, has no instance of its own.
      long weight = composite.partCount() == 0 ? BOX_BYTES : COMPOSITE_BYTES;
      for (int i = 0; i < composite.partCount(); i++) {
        weight += of(composite.part(i));
      }
      return weight;
    }
    return value == null ? 0 : BOX_BYTES;
  }

  /** The JVM keeps any other string in two bytes for each character. */
  private static boolean isLatin1(String text) {
    int all = 0;
    for (int i = 0; i < text.length(); i++) {
      all |= text.charAt(i);
    }
    return all <= 0xFF;
  }
}
