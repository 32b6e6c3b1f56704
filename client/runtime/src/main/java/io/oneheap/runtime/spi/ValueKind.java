package io.oneheap.runtime.spi;

import org.jspecify.annotations.Nullable;

/** How an immutable value with no identity is copied into a slot, and made again from one. */
public interface ValueKind {
  /** Returns the name in the heap's type table. */
  String name();

  /** Returns the value's parts, as Java values. Equal values give equal parts. */
  @Nullable Object[] parts(Object value);

  /** Returns the objects that a value leads to, even if it could not be stored. */
  default @Nullable Object[] referents(Object value) {
    return parts(value);
  }

  /** Returns the kind to store a value as, where instances of one class behave differently. */
  default ValueKind forInstance(Object value) {
    return this;
  }

  Object make(@Nullable Object[] parts);
}
