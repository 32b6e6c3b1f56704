package io.oneheap.node.host;

import io.oneheap.node.object.Handle;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The locks whose holders run code that may give up its carrier, before JDK 24. Such code may wait
 * for other virtual threads, so it cannot be pinned. If the lock's waiters keep every carrier, its
 * holder never runs again, and so they make room. Thread-safe.
 */
public final class LooseHolders {
  /** A holder that takes this long has probably given up its carrier. */
  static final long LONG_NANOS = 50_000_000;

  private static final Map<Handle, Long> SINCE_NANOS = new ConcurrentHashMap<>();

  private LooseHolders() {}

  /** Runs the program's code under these locks. */
  public static <T extends @Nullable Object, E extends Throwable> T run(
      List<Handle> locks, Carriers.Work<T, E> work) throws E {
    if (!Carriers.mayPin()) {
      return work.get();
    }
    Long since = System.nanoTime();
    try {
      locks.forEach(lock -> SINCE_NANOS.putIfAbsent(lock, since));
      return work.get();
    } finally {
      for (int i = 0; i < locks.size(); i++) {
        SINCE_NANOS.remove(locks.get(i), since);
      }
    }
  }

  static boolean hasKeptLong(@Nullable Handle lock) {
    Long since = lock == null ? null : SINCE_NANOS.get(lock);
    return since != null && System.nanoTime() - since >= LONG_NANOS;
  }
}
