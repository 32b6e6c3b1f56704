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
  /** A class can have twins once it has both a constant and a shared instance. */
  private static final class Instances {
    final Set<Integer> hashesOfConstants = ConcurrentHashMap.newKeySet();
    volatile boolean isAnyShared;
  }

  private static final ClassValue<Instances> INSTANCES =
      new ClassValue<>() {
        @Override
        protected Instances computeValue(Class<?> type) {
          return new Instances();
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
        hashesOf(constant.getClass()).add(hash);
        warnLibraries(constant.getClass());
      }
    }
  }

  /** Precedes a class's first shared instance on this node. */
  public static void noteShared(Class<?> type) {
    INSTANCES.get(type).isAnyShared = true;
    warnLibraries(type);
  }

  private static void warnLibraries(Class<?> type) {
    if (INSTANCES.get(type).isAnyShared && !hashesOf(type).isEmpty()) {
      LibraryTypes.noteCopyOf(type);
    }
  }

  private static Set<Integer> hashesOf(Class<?> type) {
    return INSTANCES.get(type).hashesOfConstants;
  }

  static void noteReadOnly(Object constant) {
    READ_ONLY.add(System.identityHashCode(constant));
  }

  /** Tells whether an object has the hash of a constant. */
  public static boolean include(@Nullable Object object) {
    return object instanceof Shareable
        && hashesOf(object.getClass()).contains(System.identityHashCode(object));
  }

  /** Tells whether two objects are one constant, as two JVMs made it. */
  public static boolean are(@Nullable Object one, @Nullable Object other) {
    return one instanceof Shareable
        && other != null
        && one.getClass() == other.getClass()
        && JoinedHeap.exists()
        && !hashesOf(one.getClass()).isEmpty()
        && (Shared.handleOf(one) != null || Shared.handleOf(other) != null)
        && System.identityHashCode(one) == System.identityHashCode(other)
        && include(one)
        && (READ_ONLY.contains(System.identityHashCode(one))
            ? one.equals(other)
            : SameData.isInBoth(one, other));
  }
}
