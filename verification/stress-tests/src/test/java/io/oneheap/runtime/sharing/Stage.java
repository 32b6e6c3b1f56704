package io.oneheap.runtime.sharing;

import io.oneheap.node.object.Handle;
import io.oneheap.runtime.boot.Boot;
import io.oneheap.runtime.jvm.Packages;
import io.oneheap.runtime.spi.Rewriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Constructor;
import java.lang.reflect.Proxy;
import java.util.List;

/** Stands in for the agent, and reaches what a race must reset or make. */
final class Stage {
  private Stage() {}

  /** Leaves the runtime as it is once something has been shared. The JVM must open the JDK. */
  static void install() {
    Object rewriter =
        Proxy.newProxyInstance(
            Rewriter.class.getClassLoader(),
            new Class<?>[] {Rewriter.class},
            (proxy, method, arguments) -> null);
    Boot.install(
        Packages.fromAgentOptions("packages=none"), MethodHandles.lookup(), (Rewriter) rewriter);
    Maker.revokeOthers(List.of());
  }

  static VarHandle staticField(Class<?> owner, String name, Class<?> type) {
    try {
      return MethodHandles.privateLookupIn(owner, MethodHandles.lookup())
          .findStaticVarHandle(owner, name, type);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(owner + " has changed", e);
    }
  }

  /** Calls the class's only constructor. */
  static <T> T make(Class<T> type, Object... arguments) {
    try {
      Constructor<?> constructor = type.getDeclaredConstructors()[0];
      constructor.setAccessible(true);
      return type.cast(constructor.newInstance(arguments));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(type + " has changed", e);
    }
  }

  /** Returns a handle of no node. */
  static Handle handle() {
    return make(Handle.class, 1L, null);
  }
}
