package io.oneheap.node.object;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A write lock that a thread holds, with those that it held already. Writes share this chain, since
 * one batch may have thousands of both.
 *
 * @param before the changes that came before the thread took the lock
 */
public record HeldLock(long id, Horizon before, @Nullable HeldLock outer) {
  /** Returns the ids of the locks in a chain that pass a test. */
  public static List<Long> ids(@Nullable HeldLock chain, Predicate<HeldLock> test) {
    List<Long> ids = List.of();
    for (HeldLock lock = chain; lock != null; lock = lock.outer) {
      if (test.test(lock)) {
        ids = Lists.plus(ids, lock.id);
      }
    }
    return ids;
  }
}
