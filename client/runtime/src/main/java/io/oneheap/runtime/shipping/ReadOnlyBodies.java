package io.oneheap.runtime.shipping;

import io.oneheap.node.section.Rendering;
import io.oneheap.runtime.fields.ReflectiveAccess;
import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.jvm.JdkInternals;
import io.oneheap.runtime.sharing.Seals;
import io.oneheap.runtime.sharing.Shared;
import java.lang.reflect.Field;
import org.jspecify.annotations.Nullable;

/**
 * Checks, as a sealed rendering takes a lock, what the agent had to assume to prove that the locked
 * body only reads. Not for programs.
 *
 * <p>Each assumption is a line of words: a class, and then the fields that lead from the root to an
 * object, each after the class through which it is read. That object must be in the heap, and of
 * just that class.
 */
public final class ReadOnlyBodies {
  /** In place of the class: any will do. */
  public static final String ANY_CLASS = "*";

  /** In place of the class: any but the application's. */
  public static final String JDK_CLASS = "java.*";

  private ReadOnlyBodies() {}

  /** Precedes a lock whose body only reads if the assumptions hold. */
  public static void entering(@Nullable Object root, String assumptions) {
    Rendering seal = Seals.unbroken();
    if (seal != null) {
      seal.check();
      seal.noteBody(assumptions.lines().allMatch(line -> holds(root, line.split(" ", -1))));
    }
  }

  private static boolean holds(@Nullable Object root, String[] words) {
    Object object = root;
    boolean isInHeap = Shared.handleOf(root) != null;
    for (int i = 1; i < words.length && object != null; i += 2) {
      Field field = find(object.getClass(), words[i], words[i + 1]);
      if (field == null) {
        return false; // The body reads it only after a cast.
      }
      object = ReflectiveAccess.got(field, object, JdkInternals.get(object, field));
      isInHeap |= Shared.handleOf(object) != null;
    }
    return object == null || (isInHeap && isOf(words[0], object.getClass()));
  }

  private static boolean isOf(String wanted, Class<?> type) {
    return switch (wanted) {
      case ANY_CLASS -> true;
      case JDK_CLASS -> !Installation.get().packages().contain(type);
      default -> type.getName().equals(wanted);
    };
  }

  private static @Nullable Field find(Class<?> actual, String owner, String name) {
    boolean isVisible = false;
    for (Class<?> type = actual; type != null; type = type.getSuperclass()) {
      isVisible |= type.getName().equals(owner);
      for (Field field : type.getDeclaredFields()) {
        if (isVisible && field.getName().equals(name)) {
          return field;
        }
      }
    }
    return null;
  }
}
