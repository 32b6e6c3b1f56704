package io.oneheap.runtime.sharing;

import io.oneheap.runtime.jvm.HashHeaders;
import io.oneheap.runtime.spi.Shareable;
import io.oneheap.runtime.types.JoinedHeap;
import io.oneheap.runtime.types.StableHash;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A static constant that is an array, or has an {@code equals}, is shared as any other object, with
 * its own lock and its own data. Every other JVM then has two: the stored one, and its own. Both
 * have an identity hash that comes from the field's name, by which {@code ==} knows them for one.
 * Not for programs.
 */
public final class ConstantTwins {
  /** Those of each class's constants. */
  private static final ClassValue<Set<Integer>> HASHES =
      new ClassValue<>() {
        @Override
        protected Set<Integer> computeValue(Class<?> type) {
          return ConcurrentHashMap.newKeySet();
        }
      };

  /** An {@code equals} method mostly begins with {@code ==}, which must not come here again. */
  private static final ThreadLocal<Boolean> COMPARING = ThreadLocal.withInitial(() -> false);

  private ConstantTwins() {}

  /** Precedes the first use of a constant's identity hash by the runtime. */
  static void note(Object constant, Class<?> declarer, String field) {
    if (mayBeTwin(constant)) {
      int hash = Shared.identityHashFor(StableHash.ofText(declarer.getName() + "#" + field));
      if (HashHeaders.offer(constant, hash)) {
        HASHES.get(constant.getClass()).add(hash);
      }
    }
  }

  /** Tells whether an object has the hash of a constant. */
  public static boolean include(@Nullable Object object) {
    return object != null
        && mayBeTwin(object)
        && HASHES.get(object.getClass()).contains(System.identityHashCode(object));
  }

  /** Tells whether two objects are one constant, as two JVMs made it, and are still equal. */
  public static boolean are(@Nullable Object one, @Nullable Object other) {
    return one != null
        && other != null
        && one.getClass() == other.getClass()
        && mayBeTwin(one)
        && JoinedHeap.exists()
        && !HASHES.get(one.getClass()).isEmpty()
        && (Shared.handleOf(one) != null || Shared.handleOf(other) != null)
        && haveOneName(one, other);
  }

  private static boolean haveOneName(Object one, Object other) {
    return System.identityHashCode(one) == System.identityHashCode(other)
        && include(one)
        && areEqual(one, other);
  }

  private static boolean areEqual(Object one, Object other) {
    if (COMPARING.get()) {
      return false;
    }
    COMPARING.set(true);
    try {
      return Objects.deepEquals(ArrayMirror.deeplyReadable(one), ArrayMirror.deeplyReadable(other));
    } finally {
      COMPARING.set(false);
    }
  }

  private static boolean mayBeTwin(Object object) {
    return object instanceof Shareable || object.getClass().isArray();
  }
}
