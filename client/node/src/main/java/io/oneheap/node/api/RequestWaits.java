package io.oneheap.node.api;

import io.oneheap.protocol.Invariants;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Since when each web request's thread has waited for a lock of the program's. Thread-safe. */
public final class RequestWaits {
  /** A shorter wait is part of a request's ordinary work. */
  private static final long HELD_UP_NANOS = 500_000_000;

  private final Map<Thread, Long> sinceNanos = new ConcurrentHashMap<>();

  /** Returns false inside another wait, which is the one that counts and must be ended. */
  boolean begin(long nowNanos) {
    return sinceNanos.putIfAbsent(Thread.currentThread(), nowNanos) == null;
  }

  void end() {
    Long since = sinceNanos.remove(Thread.currentThread());
    Invariants.check(since != null, "a wait ends once");
  }

  public boolean isHeldUp(Thread thread, long nowNanos) {
    return nowNanos - sinceNanos.getOrDefault(thread, nowNanos) >= HELD_UP_NANOS;
  }

  public boolean isAnyHeldUp(long nowNanos) {
    return sinceNanos.keySet().stream().anyMatch(thread -> isHeldUp(thread, nowNanos));
  }
}
