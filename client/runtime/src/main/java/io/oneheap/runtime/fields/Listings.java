package io.oneheap.runtime.fields;

import io.oneheap.runtime.spi.Woven;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Member;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Set;

/**
 * Hides what the agent adds to a class from code that lists its parts. Frameworks decide by those
 * lists how to proxy an object, and what its state is. Not for programs.
 */
public final class Listings {
  /** The methods of {@link Class} that would show an addition. */
  public static final Set<String> METHODS =
      Set.of(
          "getInterfaces",
          "getGenericInterfaces",
          "getAnnotatedInterfaces",
          "getDeclaredFields",
          "getFields",
          "getDeclaredMethods",
          "getMethods",
          "getDeclaredAnnotations",
          "getAnnotations");

  public static final String VERSION = "serialVersionUID";
  public static final String REPLACE = "writeReplace";

  private Listings() {}

  /** Returns the list without the additions. It may run while a class loads, so has no lambda. */
  public static Object[] asWritten(Object[] listed, String method) {
    return without(listed, method, true);
  }

  /** Does {@link #asWritten}, but keeps the members that the agent adds for serializers. */
  public static Object[] forSerializer(Object[] listed, String method) {
    return without(listed, method, false);
  }

  private static Object[] without(Object[] listed, String method, boolean hidesSerial) {
    Object[] kept = listed.clone();
    int count = 0;
    for (Object part : listed) {
      // Among inherited methods, an added hashCode takes the place of the one that it overrides.
      if (!isAdded(part)
          && !(isAddedHashCode(part) && method.equals("getDeclaredMethods"))
          && !(hidesSerial && isAddedForSerializers(part))) {
        kept[count++] = part;
      }
    }
    return count == listed.length ? listed : Arrays.copyOf(kept, count);
  }

  private static boolean isAddedForSerializers(Object part) {
    return part instanceof Member member
        && member.isSynthetic()
        && (member.getName().equals(VERSION)
            || (member.getName().equals(REPLACE)
                && member.getDeclaringClass().isAnnotationPresent(Woven.class)
                && Modifier.isPrivate(member.getModifiers())));
  }

  private static boolean isAddedHashCode(Object part) {
    return part instanceof Method method
        && method.isSynthetic()
        && method.getName().equals("hashCode")
        && method.getDeclaringClass().isAnnotationPresent(Woven.class);
  }

  private static boolean isAdded(Object part) {
    if (part instanceof Member member) {
      return member.getName().startsWith("oneheap")
          && (member.isSynthetic() || isAdded(member.getDeclaringClass()));
    } else if (part instanceof AnnotatedType use) {
      return isAdded(use.getType());
    }
    return part instanceof Woven
        || (part instanceof Class<?> type && type.getName().startsWith("io.oneheap.runtime."));
  }
}
