package io.oneheap.protocol;

/**
 * Finds the parts of an encoded {@link Composite} without building it, if it is <i>flat</i>: its
 * last part is a short text, and any others are strings or boxes. Each method takes the place where
 * the composite begins.
 */
public final class TextComposites {
  private static final int MAX_PARTS = 3;

  /** A tag, a type of one byte, a count, and an empty text. */
  private static final int MIN_BYTES = 5;

  private TextComposites() {}

  /** Checks a value. Returns how many bytes it takes, or 0 if it is no flat composite. */
  public static int sizeAt(byte[] bytes, int at) {
    if (bytes.length - at < MIN_BYTES
        || bytes[at] != Values.COMPOSITE
        || (bytes[at + 1] < 0 && bytes[at + 2] < 0)) {
      return 0;
    }
    int parts = partCount(bytes, at);
    if (parts < 1 || parts > MAX_PARTS) {
      return 0;
    }
    int last = 0;
    int end = firstPart(bytes, at);
    for (int i = 0; i < parts; i++) {
      last = end;
      end += Values.sizeOfPlain(bytes, last);
      if (end == last) {
        return 0;
      }
    }
    return bytes[last] == Values.LATIN1 && bytes[last + 1] >= 0 ? end - at : 0;
  }

  public static int type(byte[] bytes, int at) {
    return bytes[at + 1] >= 0 ? bytes[at + 1] : (bytes[at + 1] & 0x7F) | (bytes[at + 2] << 7);
  }

  public static int partCount(byte[] bytes, int at) {
    return bytes[firstPart(bytes, at) - 1];
  }

  /** Returns where a part begins. */
  public static int part(byte[] bytes, int at, int index) {
    return Values.skipChecked(bytes, firstPart(bytes, at), index);
  }

  /** Returns where the letters of the last part begin. The byte before them is their count. */
  public static int text(byte[] bytes, int at) {
    return part(bytes, at, partCount(bytes, at) - 1) + 2;
  }

  private static int firstPart(byte[] bytes, int at) {
    return at + (bytes[at + 1] >= 0 ? 3 : 4);
  }
}
