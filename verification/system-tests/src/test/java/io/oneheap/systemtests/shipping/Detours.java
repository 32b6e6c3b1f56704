package io.oneheap.systemtests.shipping;

import com.google.gson.Gson;
import io.oneheap.Heap;
import io.oneheap.UnshareableException;
import io.oneheap.unwoven.Plugins;
import java.io.ObjectStreamClass;
import java.io.Serializable;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Proxy;

/** The ways to initialise a class without an instruction of the program's that names it. */
public final class Detours {
  private Detours() {}

  static void use(String way) throws Exception {
    switch (way) {
      case "name" -> Class.forName(ByName.class.getName());
      case "field" -> ByField.class.getField("value").get(null);
      case "method" -> ByMethod.class.getMethod("run").invoke(null);
      case "constructor" -> ByConstructor.class.getDeclaredConstructor().newInstance();
      case "handle" -> call(ByHandle.class);
      case "allocation" -> new Gson().fromJson("{}", ByAllocation.class);
      case "serialization" -> ObjectStreamClass.lookup(BySerialization.class).getSerialVersionUID();
      case "proxy" ->
          Proxy.newProxyInstance(
              ByProxy.class.getClassLoader(),
              new Class<?>[] {ByProxy.class},
              (self, method, given) -> null);
      case "library" -> Plugins.make();
      default -> Plugins.configure(Nested.class.getName());
    }
  }

  private static void call(Class<?> type) {
    try {
      MethodHandles.lookup().findConstructor(type, MethodType.methodType(void.class)).invoke();
    } catch (Throwable e) {
      throw new AssertionError(e);
    }
  }

  interface ByProxy {
    boolean NOTED = InitialisersIT.note("proxy");

    default void run() {}
  }

  static final class ByName {
    static {
      InitialisersIT.note("name");
    }
  }

  static final class ByField {
    public static int value;

    static {
      InitialisersIT.note("field");
    }
  }

  static final class ByMethod {
    public static void run() {}

    static {
      InitialisersIT.note("method");
    }
  }

  static final class ByConstructor {
    static {
      InitialisersIT.note("constructor");
    }
  }

  static final class ByHandle {
    static {
      InitialisersIT.note("handle");
    }
  }

  static final class ByAllocation {
    ByAllocation(int unused) {}

    static {
      InitialisersIT.note("allocation");
    }
  }

  @SuppressWarnings("serial")
  static final class BySerialization implements Serializable {
    static {
      InitialisersIT.note("serialization");
    }
  }

  /** A library makes this one. */
  public static final class ByLibrary {
    static {
      InitialisersIT.note("library");
    }
  }

  static final class Nested {
    static {
      try {
        synchronized (Heap.connect().root("nested", InitialisersIT.Shop::new)) {
          InitialisersIT.note("nested");
        }
      } catch (UnshareableException e) {
        InitialisersIT.note(e.getMessage());
      }
    }
  }
}
