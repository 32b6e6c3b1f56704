package io.oneheap.runtime.sharing;

import io.oneheap.node.section.UnsharedLocks;
import io.oneheap.runtime.jvm.JdkInternals;
import io.oneheap.runtime.jvm.WeakIdentityMap;
import io.oneheap.runtime.spi.HeapBacked;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Tells the unshared semaphores that serve as locks from those that signal or count. A lock has one
 * permit, which its taker gives back. Until that has been seen, a permit may be kept for good, so
 * it counts only within a method that both acquires and releases.
 */
final class PlainSemaphores {
  private static final WeakIdentityMap<Use> USES = new WeakIdentityMap<>(gone -> {});

  private static final class Use {
    volatile long takerId;
    volatile boolean wasGivenBack;
    volatile boolean isNoLock;
  }

  @SuppressWarnings("ArrayRecordComponent") // Holds are never compared.
  private record Held(Object lock, Use use, boolean @Nullable [] method)
      implements UnsharedLocks.Held {
    @Override
    public boolean isLeft() {
      return use.isNoLock || !(use.wasGivenBack || (method != null && method[0]));
    }
  }

  private PlainSemaphores() {}

  /** {@code method} is a cell that is true until such a method ends. */
  static void acquired(Semaphore semaphore, boolean @Nullable [] method) {
    if (semaphore instanceof HeapBacked || Shared.handleOf(semaphore) != null) {
      return;
    }
    Use use = useOf(semaphore);
    if (use.isNoLock) {
      return;
    } else if (semaphore.availablePermits() != 0) {
      use.isNoLock = true;
      return;
    }
    use.takerId = JdkInternals.currentThreadId();
    ThreadLocks.current().took(new Held(semaphore, use, method));
  }

  static void releases(Semaphore semaphore) {
    ThreadLocks.current().left(semaphore);
    Use use = useOf(semaphore);
    if (use.isNoLock) {
      return;
    } else if (use.takerId == JdkInternals.currentThreadId()) {
      use.takerId = 0;
      use.wasGivenBack = true;
    } else {
      use.isNoLock = true;
    }
  }

  private static Use useOf(Semaphore semaphore) {
    Use known = USES.get(semaphore);
    if (known != null) {
      return known;
    }
    Use first = new Use();
    return Objects.requireNonNullElse(USES.putIfAbsent(semaphore, first), first);
  }
}
