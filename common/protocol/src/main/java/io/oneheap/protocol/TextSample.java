package io.oneheap.protocol;

/**
 * A text's length and four of its characters. That tells most texts apart, for less than a hash.
 */
public final class TextSample {
  private TextSample() {}

  public static long of(String text) {
    int last = text.length() - 1;
    return last < 0
        ? 0
        : join(
            last,
            text.charAt(0),
            text.charAt(last / 2),
            text.charAt(last - last / 4),
            text.charAt(last));
  }

  /** Gives the same for a text in Latin-1. To read a string that was just made takes far longer. */
  static long of(byte[] bytes, int at, int length) {
    int last = length - 1;
    return last < 0
        ? 0
        : join(
            last, bytes[at], bytes[at + last / 2], bytes[at + last - last / 4], bytes[at + last]);
  }

  private static long join(int last, int first, int second, int third, int fourth) {
    int characters =
        (first << 24) | ((second & 0xFF) << 16) | ((third & 0xFF) << 8) | (fourth & 0xFF);
    return ((long) last << Integer.SIZE) + characters;
  }
}
