package io.oneheap.runtime.collections;

import io.oneheap.runtime.spi.ArrayView;
import io.oneheap.runtime.spi.Shareable;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Gives a substitute the name of the JDK's class, since libraries write that name out for other
 * JVMs. {@code getClass} itself stays true: a library that took a substitute for the JDK's class
 * might read its private fields, which are empty once it is shared. Not for programs.
 */
public final class SubstituteNames {
  private static final Class<?> ARRAY_AS_LIST = Arrays.asList().getClass();

  private SubstituteNames() {}

  /** Returns the class that the program asked for, which for most classes is the same one. */
  public static @Nullable Class<?> askedFor(@Nullable Class<?> type) {
    if (type == null || type.isInterface() || !type.getName().startsWith("io.oneheap.runtime.")) {
      return type;
    } else if (ArrayView.class.isAssignableFrom(type)) {
      return ARRAY_AS_LIST;
    }
    Class<?> parent = type.getSuperclass();
    return Shareable.class.isAssignableFrom(type)
            && type.getSimpleName().startsWith("Shareable")
            && parent.getName().startsWith("java.util.")
        ? parent
        : type;
  }
}
