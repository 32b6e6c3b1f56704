package io.oneheap.runtime.coordination;

import static java.util.Objects.requireNonNull;

import io.oneheap.Heap;
import io.oneheap.runtime.jvm.Apart;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/** The permits that this node has asked for. Thread-safe. Not for programs. */
public final class LeasedSemaphores {
  private static final String ROOT_PREFIX = "oneheap/permits/";

  private final Heap heap;
  private final Map<String, LeasedSemaphore> byName = new ConcurrentHashMap<>();

  public LeasedSemaphores(Heap heap) {
    this.heap = heap;
  }

  /** See {@link Heap#permits}. */
  public Semaphore named(String name, int count) {
    if (requireNonNull(name, "Permits need a name.").isEmpty()) {
      throw new IllegalArgumentException("The name of permits cannot be empty.");
    }
    ShareableSemaphore.requireNotNegative(count);
    LeasedSemaphore known = byName.get(name);
    return known != null && known.askedCount == count ? known : Apart.call(() -> open(name, count));
  }

  private LeasedSemaphore open(String name, int count) {
    Gauge stored = heap.root(ROOT_PREFIX + name, () -> new Gauge(count));
    LeasedSemaphore made = new LeasedSemaphore(name, stored);
    LeasedSemaphore semaphore = byName.putIfAbsent(name, made);
    if (semaphore == null) {
      semaphore = made;
      made.ledger.start();
    }
    semaphore.setCount(count);
    return semaphore;
  }
}
