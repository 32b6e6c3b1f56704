package io.oneheap.runtime.fields;

import io.oneheap.protocol.Composite;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.spi.Catalog;
import io.oneheap.runtime.spi.ValueKind;
import io.oneheap.runtime.types.Kinds;
import org.jspecify.annotations.Nullable;

/**
 * Stands for null in a field that is always filled. There an empty slot means that the object's
 * maker lacked the field. Not for programs.
 */
public final class StoredNull implements ValueKind, Catalog {
  public static final StoredNull KIND = new StoredNull();

  /** Known before any such field is read, since its class has asked for {@link #slotValue}. */
  private static volatile int type = -1;

  private StoredNull() {}

  /** The first call may wait for the heap. */
  static Composite slotValue() {
    type = Kinds.typeOf(KIND);
    return new Composite(type);
  }

  /** Returns the Java value of a field's slot. */
  static @Nullable Object load(Object slotValue) {
    return slotValue instanceof Composite value && value.type() == type
        ? null
        : Shared.load(slotValue);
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
