package io.oneheap.runtime.fields;

import io.oneheap.node.api.Node;
import io.oneheap.node.object.Handle;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.arrays.ArrayCalls;
import io.oneheap.runtime.monitors.Unwinding;
import io.oneheap.runtime.sharing.ArrayMirror;
import io.oneheap.runtime.sharing.Identities;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.spi.Shareable;
import io.oneheap.runtime.types.WovenFields;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Java serialization sets an object's real fields last, and a {@code readObject} or {@code
 * readResolve} may have shared the object by then. Not for programs.
 */
public final class Deserialized {
  private Deserialized() {}

  /** Follows the setting of one class's primitive fields, or of its others. */
  public static void fieldsSet(Object instance, @Nullable Class<?> declarer, boolean primitives) {
    Handle handle = instance instanceof Shareable woven ? woven.oneheapHandle() : null;
    if (handle != null && declarer != null) {
      underLock(handle, () -> moveToSlots(instance, handle, declarer, primitives));
    }
  }

  /** Follows the filling of an array, which one of its own elements may have shared. */
  public static void arrayFilled(@Nullable Object array) {
    if (array instanceof Object[] elements && Identities.findArray(array) != null) {
      Object[] read = elements.clone();
      ArrayMirror.forgetShown(array);
      underLock(
          Objects.requireNonNull(Shared.handleOf(array)),
          () -> ArrayCalls.arraycopy(read, 0, elements, 0, read.length));
    }
  }

  private static void underLock(Handle handle, Runnable write) {
    Node node = Shared.node();
    if (node.strand().holdsWriteLock()) {
      write.run();
    } else {
      Unwinding.locked(
          node,
          node.strand(),
          node.guardOf(handle),
          Mode.WRITE,
          () -> {
            write.run();
            return true;
          });
    }
  }

  private static void moveToSlots(
      Object instance, Handle handle, Class<?> declarer, boolean primitives) {
    for (Field field : WovenFields.declaredIn(declarer)) {
      if (field.getType().isPrimitive() == primitives
          && !Modifier.isTransient(field.getModifiers())) {
        int number = WovenFields.numberOf(field);
        FieldAccess.set(handle, number, Layout.of(handle).realValue(instance, number));
      }
    }
  }
}
