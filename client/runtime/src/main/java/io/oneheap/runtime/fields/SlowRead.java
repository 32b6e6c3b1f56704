package io.oneheap.runtime.fields;

import io.oneheap.node.object.Handle;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import org.jspecify.annotations.Nullable;

/**
 * The slower reads of a field, kept out of line. All field reads share one branch profile, so the
 * compiler takes these paths for hot everywhere and would copy them into each of them. It cannot
 * see through a method handle that is not a constant.
 */
final class SlowRead {
  // Being final would make these constants.
  @SuppressWarnings("FieldCanBeFinal")
  private static MethodHandle throughNode = find("slotValue", Object.class);

  @SuppressWarnings("FieldCanBeFinal")
  private static MethodHandle first = find("firstBox", Object.class);

  @SuppressWarnings("FieldCanBeFinal")
  private static MethodHandle readBits = find("bitsInPlace", long.class, Object.class);

  private SlowRead() {}

  static @Nullable Object of(Handle handle, int number) {
    return call(throughNode, handle, number);
  }

  static @Nullable Object firstBox(Handle handle, int number) {
    return call(first, handle, number);
  }

  private static @Nullable Object call(MethodHandle read, Handle handle, int number) {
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
