package check;

import static check.Kit.expect;
import static check.Kit.root;
import static check.Kit.say;

import io.oneheap.UnshareableException;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.InvocationTargetException;

/** The program that {@code run} starts. */
public class Bell {
  interface Call {
    void on(Object monitor) throws Throwable;
  }

  static void works(String what, Call call) {
    Bell bell = root(what, Bell::new);
    Throwable thrown = null;
    try {
      synchronized (bell) {
        call.on(bell);
      }
    } catch (Throwable e) {
      thrown = e instanceof InvocationTargetException ? e.getCause() : e;
    }
    if (!expect(
        what + " works, or is refused by name",
        thrown == null || thrown instanceof UnshareableException)) {
      say("  " + thrown);
    }
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          MethodHandle notifyAll =
              MethodHandles.lookup()
                  .findVirtual(Object.class, "notifyAll", MethodType.methodType(void.class));
          works("notifyAll by a method reference", Object::notifyAll);
          works("notifyAll by a method handle", monitor -> notifyAll.invoke(monitor));
          works(
              "wait by reflection",
              monitor -> Object.class.getMethod("wait", long.class).invoke(monitor, 5L));
        });
  }
}
