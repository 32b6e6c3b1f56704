package io.oneheap.protocol;

/** Lets a node's runtime mark each string that {@link Values} decodes. Thread-safe. */
public final class DecodedStrings {
  private static volatile Marker marker = (decoded, sample) -> decoded;

  /** Takes a new string and its {@link TextSample}, and returns an equal string. */
  public interface Marker {
    String mark(String decoded, long sample);
  }

  private DecodedStrings() {}

  public static void markWith(Marker marking) {
    marker = marking;
  }

  static String mark(String decoded, long sample) {
    return marker.mark(decoded, sample);
  }
}
