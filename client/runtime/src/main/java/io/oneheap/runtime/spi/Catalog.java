package io.oneheap.runtime.spi;

import org.jspecify.annotations.Nullable;

/** A family of built-in kinds. Each lookup answers null for what is not in the family. */
public interface Catalog {
  /** Finds the kind for exactly this class. */
  default @Nullable Kind kindOf(Class<?> type) {
    return null;
  }

  default @Nullable Kind kindNamed(String name) {
    return null;
  }

  default @Nullable ValueKind valueKindOf(Class<?> type) {
    return null;
  }

  default @Nullable ValueKind valueKindNamed(String name) {
    return null;
  }

  /** Returns a remedy for a class that resembles the family's but cannot be shared. */
  default @Nullable String remedyFor(Class<?> type) {
    return null;
  }

  /** Returns why a class that is in the family cannot be shared. No other family is then asked. */
  default @Nullable String flawOf(Class<?> type) {
    return null;
  }
}
