package io.oneheap.runtime.fields;

import io.oneheap.UnshareableException;
import io.oneheap.runtime.jvm.JdkInternals;
import io.oneheap.runtime.spi.HasJdkTwin;
import io.oneheap.runtime.spi.Iterated;
import io.oneheap.runtime.spi.Shareable;
import io.oneheap.runtime.types.SubstituteClasses;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Field;
import java.lang.reflect.Member;
import java.lang.reflect.Modifier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a library that takes a substitute for the JDK's class away from that class's private
 * members. They show an empty collection once it is shared, and a lock or a queue never uses them.
 * An unshared one's are filled in for each read. Not for programs.
 */
public final class JdkMembers {
  private JdkMembers() {}

  /** Tells whether a substitute could inherit this member, and yet not override it. */
  static boolean isInternal(Member member) {
    return (member.getModifiers() & (Modifier.PUBLIC | Modifier.STATIC)) == 0
        && mayHaveSubstitute(member.getDeclaringClass());
  }

  static boolean mayHaveSubstitute(Class<?> type) {
    return type.getClassLoader() == null
        && !type.isInterface()
        && type.getName().startsWith("java.util.");
  }

  /** Precedes a use of a VarHandle. For a static field, the first argument is a value. */
  public static void accessing(@Nullable VarHandle handle, @Nullable Object first) {
    if (hasUnusedState(first) && handle != null && handle.coordinateTypes().size() == 1) {
      refuse(first, "a VarHandle");
    }
  }

  /** Precedes a read of the JDK's fields. Returns whether it had to fill them in. */
  public static boolean reading(@Nullable Object object, String means) {
    Object twin =
        hasUnusedState(object)
                && object instanceof HasJdkTwin substitute
                && ((Shareable) object).oneheapHandle() == null
            ? substitute.oneheapJdkTwin()
            : null;
    if (object == null || twin == null) {
      refuse(object, means);
      return false;
    }
    for (Field field : twin.getClass().getDeclaredFields()) {
      if (!Modifier.isStatic(field.getModifiers())) {
        JdkInternals.set(object, field, JdkInternals.get(twin, field));
      }
    }
    return true;
  }

  /** Of the private methods, only this one is known to change nothing. */
  static boolean onlyReads(Member method) {
    return method.getName().equals("writeObject");
  }

  /** Throws if the object is a substitute whose state is not in the JDK's fields. */
  public static void refuse(@Nullable Object object, String means) {
    if (object != null && hasUnusedState(object)) {
      throw new UnshareableException(
          ("Cannot use the private members of this %s through %s: OneHeap keeps its state"
                  + " elsewhere. Use its public methods.")
              .formatted(SubstituteClasses.exact(object.getClass()).getName(), means));
    }
  }

  private static boolean hasUnusedState(@Nullable Object object) {
    return object != null
        && SubstituteClasses.exact(object.getClass()) != object.getClass()
        && object instanceof Shareable substitute
        && (!(object instanceof Iterated) || substitute.oneheapHandle() != null);
  }
}
