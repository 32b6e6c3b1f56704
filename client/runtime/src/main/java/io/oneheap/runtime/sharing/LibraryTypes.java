package io.oneheap.runtime.sharing;

import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.jvm.Packages;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Knows whether a library could hold a constant's copy under one of its own types. On most nodes
 * none ever can, and such a comparison costs one test of a flag. Not for programs.
 */
public final class LibraryTypes {
  /** Not volatile: whoever has both a constant and its copy has got one after this was set. */
  private static boolean haveCopies;

  private LibraryTypes() {}

  public static boolean haveCopies() {
    return haveCopies;
  }

  /** Notes that two instances of a class may be one constant. */
  static void noteCopyOf(Class<?> type) {
    if (!haveCopies && include(type)) {
      haveCopies = true;
    }
  }

  private static boolean include(@Nullable Class<?> type) {
    if (type == null || type.getName().startsWith("java.")) {
      return false;
    }
    return !(type.getName().startsWith(Packages.RUNTIME_PREFIX)
            || Installation.get().packages().contain(type))
        || include(type.getSuperclass())
        || Arrays.stream(type.getInterfaces()).anyMatch(LibraryTypes::include);
  }
}
