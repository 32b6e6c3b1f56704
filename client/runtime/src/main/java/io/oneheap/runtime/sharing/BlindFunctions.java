package io.oneheap.runtime.sharing;

import io.oneheap.node.object.Handle;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The lambdas that never look at a parameter. If that is the old value, a call such as {@code
 * updateAndGet} or {@code compute} is no more atomic than a {@code set}, and is judged as one. Not
 * for programs.
 */
public final class BlindFunctions {
  // A bit for each parameter.
  public static final int FIRST = 1;
  public static final int SECOND = 2;

  /** A thread marks each lambda that it makes, so whoever gets the lambda sees the mark. */
  private static final ClassValue<int[]> IGNORED =
      new ClassValue<>() {
        @Override
        protected int[] computeValue(Class<?> type) {
          return new int[1];
        }
      };

  private BlindFunctions() {}

  /** Woven code calls this for each such lambda that it makes. */
  public static void mark(Object lambda, int parameters) {
    int[] ignored = IGNORED.get(lambda.getClass());
    if (ignored[0] != parameters) {
      ignored[0] = parameters;
    }
  }

  /** Always false unless the thread's writes {@link #areJudged}. */
  public static boolean ignores(@Nullable Object function, int parameter) {
    return function != null
        && areJudged()
        && (IGNORED.get(function.getClass())[0] & parameter) != 0;
  }

  /** Tells whether the thread is in an atomic body, or has read under an unshared lock. */
  public static boolean areJudged() {
    return Places.areNoted() || BodyOverwrites.isInBody();
  }

  /** Returns a map's keys for {@code replaceAll}. That is no read of values which it ignores. */
  public static <K> Collection<K> keysFor(Object function, Collection<K> keys) {
    return BodyOverwrites.isInBody() && ignores(function, SECOND)
        ? BodyOverwrites.unnoted(() -> List.copyOf(keys))
        : keys;
  }

  /** Makes a map's call that reads a key, and passes its value to a function's parameter. */
  public static <T extends @Nullable Object> T call(
      Handle map, @Nullable Object key, Object function, int parameter, Supplier<T> call) {
    return ignores(function, parameter) ? Places.ignoringOld(map.id(), key, call) : call.get();
  }
}
