package io.oneheap.runtime.shipping;

import io.oneheap.protocol.OutOfLine;
import io.oneheap.runtime.jvm.JdkInternals;
import io.oneheap.runtime.jvm.Packages;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;

/**
 * Tells which classes an executor can use without starting a static initialiser or waiting for one.
 * That might need the executor's own lock, and its effects belong on the node whose program uses
 * the class. Not for programs.
 */
@OutOfLine
public final class Initialisers {
  /** Whether any woven class of that internal name has one. Reflection cannot tell. */
  private static final Map<String, Boolean> DECLARED = new ConcurrentHashMap<>();

  private static final ClassValue<AtomicBoolean> KNOWN_READY =
      new ClassValue<>() {
        @Override
        protected AtomicBoolean computeValue(Class<?> type) {
          // The JDK's take no shared lock.
          ClassLoader loader = type.getClassLoader();
          return new AtomicBoolean(
              loader == null || loader == ClassLoader.getPlatformClassLoader() || type.isArray());
        }
      };

  private Initialisers() {}

  /** Precedes the definition of a class of the named packages. */
  public static void note(String internalName, boolean hasInitialiser) {
    DECLARED.merge(internalName, hasInitialiser, Boolean::logicalOr);
  }

  static boolean isReady(@Nullable Class<?> type) {
    if (type == null || KNOWN_READY.get(type).get()) {
      return true;
    }
    // A class may be complete while its superclass's initialiser, which used it, still runs.
    boolean ready =
        hasNothingToRun(type) && isReady(type.getSuperclass()) && areInterfacesReady(type);
    if (ready) {
      KNOWN_READY.get(type).set(true);
    }
    return ready;
  }

  private static boolean hasNothingToRun(Class<?> type) {
    return JdkInternals.isInitialised(type)
        || Packages.isReserved(Type.getInternalName(type))
        || (type.isEnum() && Packages.isOwnStored(type))
        || !DECLARED.getOrDefault(Type.getInternalName(type), true);
  }

  /** A class is initialised with those of its interfaces that have default methods. */
  private static boolean areInterfacesReady(Class<?> type) {
    return Arrays.stream(type.getInterfaces())
        .allMatch(each -> (isReady(each) || !hasDefaults(each)) && areInterfacesReady(each));
  }

  private static boolean hasDefaults(Class<?> type) {
    return Arrays.stream(type.getDeclaredMethods())
        .anyMatch(method -> (method.getModifiers() & (Modifier.ABSTRACT | Modifier.STATIC)) == 0);
  }

  /** Tells whether the current thread is inside an initialiser, such as a library's. */
  static boolean isOneRunning() {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals("<clinit>")));
  }
}
