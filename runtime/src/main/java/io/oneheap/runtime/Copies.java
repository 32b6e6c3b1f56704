package io.oneheap.runtime;

import io.oneheap.node.Handle;
import io.oneheap.node.Slots;
import java.lang.reflect.Array;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What woven code calls where the JDK copies an object's real fields. Not for programs. */
public final class Copies {
  private Copies() {}

  /** Follows {@code clone}, and makes the copy of a shared object an unshared one. */
  public static @Nullable Object cloned(Object original, @Nullable Object copy) {
    Handle handle = Shared.handleOf(original);
    if (handle == null || copy == null || copy == original) {
      return copy;
    }
    if (original.getClass().isArray()) {
      Elements.of(copy).load(Shared.read(handle), 0, Array.getLength(copy), copy);
    } else if (Objects.equals(handle, Shared.handleOf(copy))
        && Kinds.of(copy.getClass()) instanceof Layout layout) {
      layout.detach(copy, Shared.read(handle));
    }
    return copy;
  }

  /** Returns what serialization should write for an object: a copy, if it is shared. */
  public static @Nullable Object forSerialization(@Nullable Object object) {
    Handle handle = Shared.handleOf(object);
    if (object == null
        || handle == null
        || !(Kinds.of(object.getClass()) instanceof Layout layout)) {
      ArrayCalls.show(object);
      return object;
    }
    Slots version = Shared.read(handle);
    Object copy = layout.copyOf(version);
    for (Object value : layout.contents(copy)) {
      ArrayCalls.show(value);
    }
    layout.copyLocalFields(object, copy);
    return copy;
  }
}
