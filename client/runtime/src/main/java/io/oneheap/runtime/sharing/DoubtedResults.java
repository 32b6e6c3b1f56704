package io.oneheap.runtime.sharing;

import io.oneheap.runtime.jvm.OtherVersion;
import io.oneheap.runtime.jvm.WeakIdentityMap;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a cached result in its cache, while one of its classes may have an unlisted rename. It is
 * shared already, so a link from anywhere else would show it to other releases. Thread-safe. Not
 * for programs.
 */
public final class DoubtedResults {
  /** What to ask about each class that declares a doubted field. */
  private static final Map<Class<?>, String> CLASSES = new ConcurrentHashMap<>();

  /** The same, for the whole results that lead to such a class. */
  private static final WeakIdentityMap<String> RESULTS = new WeakIdentityMap<>(gone -> {});

  private static final String ENTRY = "io.oneheap.runtime.stored.Cached";

  private static volatile boolean exist;

  private DoubtedResults() {}

  public static void doubt(Class<?> type, String question) {
    CLASSES.put(type, question);
    exist = true;
  }

  public static boolean mayExist() {
    return exist;
  }

  /** Notes that a result leads to an object of this class. */
  public static void notePart(Object result, Class<?> type) {
    String question = questionAbout(type);
    if (question != null) {
      RESULTS.putIfAbsent(result, question);
    }
  }

  /** Returns whether a store of these values must be checked. A cache's own need not. */
  static boolean mayEscapeBy(@Nullable Object[] stored) {
    return exist
        && Arrays.stream(stored)
            .noneMatch(it -> it != null && it.getClass().getName().equals(ENTRY));
  }

  /** Precedes storing an object or a value outside a cache's entry. */
  static void requireNone(Object stored) {
    String ofResult = RESULTS.get(stored);
    String question = ofResult != null ? ofResult : questionAbout(stored.getClass());
    if (question != null) {
      throw OtherVersion.refusal(question);
    }
  }

  private static @Nullable String questionAbout(Class<?> type) {
    String question = CLASSES.get(type);
    Class<?> parent = type.getSuperclass();
    return question != null || parent == null ? question : questionAbout(parent);
  }
}
