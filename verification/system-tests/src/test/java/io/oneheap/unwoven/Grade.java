package io.oneheap.unwoven;

/** A library's type, which programs may implement and which the library compares by identity. */
@SuppressWarnings("ReferenceEquality")
public interface Grade {
  /** The library's own kind. A program has to register it as a value. */
  record Named(String name) implements Grade {}

  /** Reading a {@link Named} does not run this class. */
  final class Standard {
    public static final Named FIRST = new Named("first");

    private Standard() {}
  }

  static boolean areOne(Grade one, Grade other) {
    return one == other;
  }

  default boolean is(Object other) {
    return this == other;
  }
}
