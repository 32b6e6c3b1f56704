package io.oneheap.agent.application;

import java.util.Set;

/**
 * Knows which elements a JDK method sets in an array that it is lent. Comparing the array before
 * and after misses those that are set to what they held.
 */
final class FilledRange {
  /** These take an array alone, or with an offset and a length. */
  private static final Set<String> FILLERS =
      Set.of(
          "deflate", "get", "inflate", "nextBytes", "read", "readFully", "readNBytes", "toArray");

  /** These take an array alone, or with a start and an end. */
  private static final Set<String> ARRAYS_FILLERS =
      Set.of("fill", "parallelPrefix", "parallelSetAll", "parallelSort", "sort");

  private FilledRange() {}

  /** Tells whether a method that fills a range works from what is there. */
  static boolean readsToo(String method) {
    return Set.of("parallelPrefix", "parallelSort", "sort").contains(method);
  }

  /** Tells whether a method sets all of an argument's {@link UsedRange}. */
  static boolean isFilled(String owner, String method, int at) {
    if (owner.equals("java/util/Arrays")) {
      return ARRAYS_FILLERS.contains(method) && at == 0;
    }
    return (method.equals("getChars") && at == 2)
        || (FILLERS.contains(method) && !owner.equals("java/nio/file/Paths"));
  }
}
