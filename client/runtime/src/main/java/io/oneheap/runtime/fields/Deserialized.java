package io.oneheap.runtime.fields;

import io.oneheap.node.state.Handle;
import io.oneheap.node.threads.Node;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.monitors.Unwinding;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.spi.Shareable;
import io.oneheap.runtime.types.WovenFields;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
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
    if (handle == null || declarer == null) {
      return;
    }
    Node node = Shared.node();
    if (node.strand().holdsWriteLock()) {
      moveToSlots(instance, handle, declarer, primitives);
    } else {
      Unwinding.locked(
          node,
          node.strand(),
          node.guardOf(handle),
          Mode.WRITE,
          () -> {
            moveToSlots(instance, handle, declarer, primitives);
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
