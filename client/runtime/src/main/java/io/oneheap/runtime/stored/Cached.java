package io.oneheap.runtime.stored;

import org.jspecify.annotations.Nullable;

/** One write to a key of a cache. It equals only itself, so a map can replace just that write. */
public final class Cached<V> {
  private final V value;
  private final long writtenNanos;
  private final long expiresNanos;

  /** Tells apart a framework's keys that are stored alike. Null suits them all. */
  private final @Nullable String variant;

  /** The writer's version of the classes of a framework's result. Null if that is not known. */
  private final @Nullable String shape;

  public Cached(
      V value,
      long writtenNanos,
      long expiresNanos,
      @Nullable String variant,
      @Nullable String shape) {
    this.shape = shape;
    this.variant = variant;
    this.value = value;
    this.writtenNanos = writtenNanos;
    this.expiresNanos = expiresNanos;
  }

  /** Returns an entry that is absent for every read, and holds the place of a result to come. */
  @SuppressWarnings("unchecked") // Its value is never read.
  public static <V> Cached<V> mark(long nowNanos) {
    return new Cached<>((V) "", nowNanos, Long.MIN_VALUE, null, null);
  }

  public boolean isMark() {
    return expiresNanos == Long.MIN_VALUE;
  }

  public boolean suits(String keysVariant) {
    return variant == null || variant.equals(keysVariant);
  }

  public @Nullable String shape() {
    return shape;
  }

  /** Returns null if it has expired. */
  public @Nullable V valueAt(long nowNanos) {
    return nowNanos < expiresNanos ? value : null;
  }

  public boolean hasExpired(long nowNanos) {
    return nowNanos >= expiresNanos;
  }

  public long expiresNanos() {
    return expiresNanos;
  }

  public long writtenNanos() {
    return writtenNanos;
  }
}
