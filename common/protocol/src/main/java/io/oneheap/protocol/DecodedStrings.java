package io.oneheap.protocol;

import java.util.function.UnaryOperator;

/** Lets a node's runtime mark each string that {@link Values} decodes. Thread-safe. */
public final class DecodedStrings {
  private static volatile UnaryOperator<String> marker = UnaryOperator.identity();

  private DecodedStrings() {}

  /** {@code marking} must return an equal string. */
  public static void markWith(UnaryOperator<String> marking) {
    marker = marking;
  }

  static String mark(String decoded) {
    return marker.apply(decoded);
  }
}
