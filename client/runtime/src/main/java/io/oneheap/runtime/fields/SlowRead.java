package io.oneheap.runtime.fields;

import io.oneheap.node.state.Handle;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import org.jspecify.annotations.Nullable;

/**
 * The reads of a field that ask the node or a mutable copy, kept out of line. All field reads share
 * one branch profile, so the compiler takes this path for hot everywhere and would copy it into
 * each of them. It cannot see through a method handle that is not a constant.
 */
final class SlowRead {
  @SuppressWarnings("FieldCanBeFinal") // Being final would make it a constant.
  private static MethodHandle read = find("slotValue", Object.class);

  @SuppressWarnings("FieldCanBeFinal")
  private static MethodHandle readBits = find("bitsInPlace", long.class, Object.class);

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

  static long bitsOf(Handle handle, int number, Object copy) {
    try {
      return (long) readBits.invokeExact(handle, number, copy);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable checked) {
      throw new AssertionError(checked);
    }
  }

  private static MethodHandle find(String name, Class<?> result, Class<?>... more) {
    MethodType type = MethodType.methodType(result, Handle.class, int.class);
    try {
      return MethodHandles.lookup()
          .findStatic(FieldAccess.class, name, type.appendParameterTypes(more));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("FieldAccess." + name, e);
    }
  }
}
