package io.oneheap.runtime.types;

import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.jvm.Packages;
import io.oneheap.runtime.spi.Shareable;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;

/**
 * Finds the classes of the named packages that have code with no guards: a native method, or one
 * that they inherit from a library. It also finds the registered values of other packages. A call
 * through an interface could reach it unnoticed.
 */
public final class UnguardedCode {
  private static final ClassValue<Boolean> FOUND =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return isNamed(type) ? mayHaveAny(type) : Kinds.of(type) instanceof RegisteredValue;
        }
      };

  private static volatile boolean mayBeInHeap;

  private UnguardedCode() {}

  /** Returns false while this node knows no such class whose instances can be shared. */
  public static boolean mayBeInHeap() {
    return mayBeInHeap;
  }

  /** Notes a class that is about to have its kind. */
  static void note(Class<?> type, boolean isRegisteredValue) {
    if (isRegisteredValue || (Shareable.class.isAssignableFrom(type) && mayHaveAny(type))) {
      mayBeInHeap = true;
    }
  }

  public static boolean isIn(Class<?> type) {
    return FOUND.get(type);
  }

  /** Listing methods loads the classes that they name, and a program may lack some of those. */
  private static boolean mayHaveAny(Class<?> type) {
    try {
      return isInOrAbove(type);
    } catch (LinkageError missing) {
      return true;
    }
  }

  private static boolean isInOrAbove(@Nullable Class<?> type) {
    if (type == null || Packages.isReserved(Type.getInternalName(type))) {
      return false;
    }
    IntPredicate isUnguarded =
        isNamed(type) ? Modifier::isNative : modifiers -> !Modifier.isAbstract(modifiers);
    return Arrays.stream(type.getDeclaredMethods())
            .mapToInt(Method::getModifiers)
            .anyMatch(isUnguarded.and(modifiers -> !Modifier.isStatic(modifiers)))
        || isInOrAbove(type.getSuperclass())
        || Arrays.stream(type.getInterfaces()).anyMatch(UnguardedCode::isInOrAbove);
  }

  private static boolean isNamed(Class<?> type) {
    return Installation.get().packages().contain(Type.getInternalName(type));
  }
}
