package io.oneheap.runtime.stored;

import org.jspecify.annotations.Nullable;

/** One write to a key of a cache. It equals only itself, so a map can replace just that write. */
public final class Cached<V> {
  private final V value;
  private final long writtenNanos;
  private final long expiresNanos;

  public Cached(V value, long writtenNanos, long expiresNanos) {
    this.value = value;
    this.writtenNanos = writtenNanos;
    this.expiresNanos = expiresNanos;
  }

  /** Returns null if it has expired. */
  public @Nullable V valueAt(long nowNanos) {
    return nowNanos < expiresNanos ? value : null;
  }

  public boolean hasExpired(long nowNanos) {
    return nowNanos >= expiresNanos;
  }

  public long writtenNanos() {
    return writtenNanos;
  }
}
