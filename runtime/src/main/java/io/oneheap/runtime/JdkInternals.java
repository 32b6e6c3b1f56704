package io.oneheap.runtime;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodHandles.Lookup;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The few things that no public API of the JDK can do. Not for programs. */
public final class JdkInternals {
  /** The JVM runs its ten slots in order. The application's hooks are slot 1, and have ended. */
  private static final int LAST_SHUTDOWN_SLOT = 9;

  private static final Lookup INSIDER = Installation.get().insider();
  private static final String UNSAFE = "jdk.internal.misc.Unsafe";
  private static final MethodHandle ALLOCATE =
      unsafe("allocateInstance", methodType(Object.class, Class.class));
  private static final MethodHandle OFFSET =
      unsafe("objectFieldOffset", methodType(long.class, Field.class));
  private static final MethodHandle PUT =
      unsafe("putReference", methodType(void.class, Object.class, long.class, Object.class));

  private static final Map<Class<?>, MethodHandle> PUTS = new ConcurrentHashMap<>();

  private interface Call<T extends @Nullable Object> {
    T run() throws Throwable;
  }

  private JdkInternals() {}

  /** Makes an instance with no constructor. It initialises the class. */
  static Object allocate(Class<?> type) {
    return call(() -> (Object) ALLOCATE.invokeExact(type));
  }

  static long offsetOf(Field field) {
    return call(() -> (long) OFFSET.invokeExact(field));
  }

  /** Sets a reference field to null. Reflection refuses to do that to a record. */
  static void clear(Object instance, long offset) {
    call(() -> PUT.invoke(instance, offset, (Object) null));
  }

  /**
   * Brings all threads to a safepoint, which acts as a fence in each. {@link
   * Thread#getAllStackTraces} does so too, but walks every stack meanwhile.
   */
  public static void stopEveryThreadOnce() {
    call(
        () ->
            MethodHandles.privateLookupIn(Thread.class, INSIDER)
                .findStatic(
                    Thread.class,
                    "dumpThreads",
                    methodType(StackTraceElement[][].class, Thread[].class))
                .invoke(new Thread[] {new Thread(null, null, "oneheap-unstarted", 0, false)}));
  }

  /** Sets any instance field, a record's too. The types are checked. */
  static void set(Object instance, Field field, @Nullable Object value) {
    Class<?> type = field.getType();
    Object owner = field.getDeclaringClass().cast(instance);
    if (type.isPrimitive()) {
      call(
          () ->
              PUTS.computeIfAbsent(type, JdkInternals::put).invoke(owner, offsetOf(field), value));
    } else {
      call(() -> PUT.invoke(owner, offsetOf(field), type.cast(value)));
    }
  }

  private static MethodHandle put(Class<?> primitive) {
    String name = primitive.getName();
    return unsafe(
        "put" + name.substring(0, 1).toUpperCase(Locale.ROOT) + name.substring(1),
        methodType(void.class, Object.class, long.class, primitive));
  }

  /** Ordinary shutdown hooks run all at once. This one runs when they have ended. */
  static void runAfterShutdownHooks(Runnable hook) {
    MethodHandle register =
        method(
            "jdk.internal.access.SharedSecrets",
            "getJavaLangAccess",
            "jdk.internal.access.JavaLangAccess",
            "registerShutdownHook",
            methodType(void.class, int.class, boolean.class, Runnable.class));
    call(() -> register.invoke(LAST_SHUTDOWN_SLOT, false, hook));
  }

  private static MethodHandle unsafe(String name, MethodType type) {
    return method(UNSAFE, "getUnsafe", UNSAFE, name, type);
  }

  /** Returns a method of the singleton that a static getter gives. */
  private static MethodHandle method(
      String holder, String getter, String owner, String name, MethodType type) {
    return call(
        () -> {
          Class<?> ownerClass = Class.forName(owner);
          Object singleton =
              INSIDER.findStatic(Class.forName(holder), getter, methodType(ownerClass)).invoke();
          return INSIDER.findVirtual(ownerClass, name, type).bindTo(singleton);
        });
  }

  private static <T extends @Nullable Object> T call(Call<T> call) {
    try {
      return call.run();
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("A call into Java " + Runtime.version() + " failed", e);
    }
  }
}
