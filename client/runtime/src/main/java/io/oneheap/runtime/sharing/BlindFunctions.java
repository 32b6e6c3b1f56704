package io.oneheap.runtime.sharing;

import io.oneheap.node.object.Handle;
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

  /** Always false unless the thread has read something under an unshared lock. */
  public static boolean ignores(@Nullable Object function, int parameter) {
    return function != null
        && Places.areNoted()
        && (IGNORED.get(function.getClass())[0] & parameter) != 0;
  }

  /** Makes a map's call that reads a key, and passes its value to a function's parameter. */
  public static <T extends @Nullable Object> T call(
      Handle map, @Nullable Object key, Object function, int parameter, Supplier<T> call) {
    return ignores(function, parameter) ? Places.ignoringOld(map.id(), key, call) : call.get();
  }
}
