package io.oneheap.runtime.types;

import java.lang.reflect.Modifier;

/** Gives a substitute for a collection, a lock or a queue the JDK's class. Not for programs. */
public final class SubstituteClasses {
  private static final String COLLECTIONS = "io.oneheap.runtime.collections";
  private static final String COORDINATION = "io.oneheap.runtime.coordination";
  private static final String UTIL = "java.util";
  private static final String CONCURRENT = "java.util.concurrent";
  private static final String LOCKS = "java.util.concurrent.locks";

  private SubstituteClasses() {}

  /** Follows {@code getClass}. The object is an instance of the result, so reflection works. */
  public static Class<?> exact(Class<?> type) {
    // Nearly every class ends here, at the cost of a few loads. Package names are interned.
    Object home = type.getPackageName();
    return (home == COLLECTIONS || home == COORDINATION) && extendsJdkClass(type)
        ? type.getSuperclass()
        : type;
  }

  /** In those two packages, only a substitute extends one of these concrete classes. */
  private static boolean extendsJdkClass(Class<?> type) {
    Class<?> parent = type.getSuperclass();
    Object home = parent.getPackageName();
    return (home == UTIL || home == CONCURRENT || home == LOCKS)
        && !Modifier.isAbstract(parent.getModifiers());
  }
}
