package io.oneheap.runtime;

import io.oneheap.node.Handle;
import io.oneheap.node.Node;
import io.oneheap.node.Slots;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;

/**
 * The read that has to ask the node, kept out of line. All field reads share one branch profile, so
 * the compiler takes this path for hot everywhere and would copy it into each of them. It cannot
 * see through a method handle that is not a constant.
 */
final class SlowRead {
  @SuppressWarnings("FieldCanBeFinal") // Being final would make it a constant.
  private static MethodHandle read = find();

  private SlowRead() {}

  static Slots of(Handle handle) {
    try {
      return (Slots) read.invokeExact(handle);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable checked) {
      throw new AssertionError(checked);
    }
  }

  static Slots read(Handle handle) {
    Node node = Shared.node();
    return node.read(node.strand(), handle);
  }

  private static MethodHandle find() {
    try {
      return MethodHandles.lookup()
          .findStatic(SlowRead.class, "read", MethodType.methodType(Slots.class, Handle.class));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("SlowRead.read", e);
    }
  }
}
