package io.oneheap.runtime.sharing;

import io.oneheap.runtime.jvm.HashHeaders;
import io.oneheap.runtime.spi.Shareable;
import io.oneheap.runtime.types.JoinedHeap;
import io.oneheap.runtime.types.StableHash;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A constant that is listed, is a root's own value or was stored by an earlier release can be an
 * ordinary shared object. Every other JVM then has two: the stored one, and its own. Both have an
 * identity hash that comes from the field's name. If they have the same data and can never change,
 * {@code ==} takes them for one. Not for programs.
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

  /** Those of the sets and maps that only Kotlin's types keep from changing. */
  private static final Set<Integer> READ_ONLY = ConcurrentHashMap.newKeySet();

  private ConstantTwins() {}

  /** Precedes the first use of a constant's identity hash by the runtime. */
  static void note(Object constant, Class<?> declarer, String field) {
    if (constant instanceof Shareable) {
      int hash = Shared.identityHashFor(StableHash.ofText(ConstantName.textOf(declarer, field)));
      if (HashHeaders.offer(constant, hash)) {
        HASHES.get(constant.getClass()).add(hash);
      }
    }
  }

  static void noteReadOnly(Object constant) {
    READ_ONLY.add(System.identityHashCode(constant));
  }

  /** Tells whether an object has the hash of a constant. */
  public static boolean include(@Nullable Object object) {
    return object instanceof Shareable
        && HASHES.get(object.getClass()).contains(System.identityHashCode(object));
  }

  /** Tells whether two objects are one constant, as two JVMs made it. */
  public static boolean are(@Nullable Object one, @Nullable Object other) {
    return one instanceof Shareable
        && other != null
        && one.getClass() == other.getClass()
        && JoinedHeap.exists()
        && !HASHES.get(one.getClass()).isEmpty()
        && (Shared.handleOf(one) != null || Shared.handleOf(other) != null)
        && System.identityHashCode(one) == System.identityHashCode(other)
        && include(one)
        && (READ_ONLY.contains(System.identityHashCode(one))
            ? one.equals(other)
            : SameData.isInBoth(one, other));
  }
}
