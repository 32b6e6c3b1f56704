package io.oneheap.runtime.fields;

import io.oneheap.node.state.Handle;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import org.jspecify.annotations.Nullable;

/**
 * The read of a field that has to ask the node, kept out of line. All field reads share one branch
 * profile, so the compiler takes this path for hot everywhere and would copy it into each of them.
 * It cannot see through a method handle that is not a constant.
 */
final class SlowRead {
  @SuppressWarnings("FieldCanBeFinal") // Being final would make it a constant.
  private static MethodHandle read = find();

  private SlowRead() {}

  static @Nullable Object of(Handle handle, int number) {
    try {
      return (Object) read.invokeExact(handle, number);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable checked) {
      throw new AssertionError(checked);
    }
  }

  private static MethodHandle find() {
    try {
      return MethodHandles.lookup()
          .findStatic(
              FieldAccess.class,
              "slotValue",
              MethodType.methodType(Object.class, Handle.class, int.class));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("FieldAccess.slotValue", e);
    }
  }
}
