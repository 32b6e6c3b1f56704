package io.oneheap.runtime.fields;

import io.oneheap.protocol.Composite;
import io.oneheap.runtime.spi.Catalog;
import io.oneheap.runtime.spi.ValueKind;
import io.oneheap.runtime.types.Kinds;
import org.jspecify.annotations.Nullable;

/**
 * Stands for null in a field that has an initializer. There an empty slot means that the object's
 * maker lacked the field. Not for programs.
 */
public final class StoredNull implements ValueKind, Catalog {
  /** It is also what such a slot loads as. */
  public static final StoredNull KIND = new StoredNull();

  private StoredNull() {}

  /** The first call may wait for the heap. */
  static Composite slotValue() {
    return new Composite(Kinds.typeOf(KIND));
  }

  @SuppressWarnings("ReferenceEquality")
  static @Nullable Object unmask(@Nullable Object loaded) {
    return loaded == KIND ? null : loaded;
  }

  @Override
  public String name() {
    return "stored null";
  }

  @Override
  public @Nullable ValueKind valueKindNamed(String name) {
    return name.equals(name()) ? this : null;
  }

  @Override
  public @Nullable Object[] parts(Object value) {
    return new Object[0];
  }

  @Override
  public Object make(@Nullable Object[] parts) {
    return this;
  }
}
