package io.oneheap.runtime.sharing;

import io.oneheap.runtime.jvm.HashHeaders;
import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.jvm.Renames;
import io.oneheap.runtime.jvm.WeakIdentityMap;
import io.oneheap.runtime.spi.Shareable;
import io.oneheap.runtime.types.JoinedHeap;
import io.oneheap.runtime.types.StableHash;
import java.util.Objects;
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

  /** By class loader, since reading them for each constant would slow a program's start. */
  private static final WeakIdentityMap<Renames> RENAMES = new WeakIdentityMap<>(gone -> {});

  private ConstantTwins() {}

  /** Precedes the first use of a constant's identity hash by the runtime. */
  static void note(Object constant, Class<?> declarer, String field) {
    if (constant instanceof Shareable) {
      int hash = Shared.identityHashFor(StableHash.ofText(firstNameOf(declarer, field)));
      if (HashHeaders.offer(constant, hash)) {
        HASHES.get(constant.getClass()).add(hash);
      }
    }
  }

  /** A flaw in the renames must not fail an initializer. It is reported when the heap is used. */
  private static String firstNameOf(Class<?> declarer, String field) {
    Object loader = Objects.requireNonNullElse(declarer.getClassLoader(), Object.class);
    Renames renames = RENAMES.get(loader);
    if (renames == null) {
      try {
        renames = Installation.get().renames();
      } catch (RuntimeException flawed) {
        return declarer.getName() + "#" + field;
      }
      RENAMES.putIfAbsent(loader, renames);
    }
    return renames.ofStaticField(declarer, field);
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
        && SameData.isInBoth(one, other);
  }
}
