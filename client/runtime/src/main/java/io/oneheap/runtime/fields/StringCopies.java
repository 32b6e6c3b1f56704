package io.oneheap.runtime.fields;

import io.oneheap.protocol.DecodedStrings;
import io.oneheap.runtime.jvm.PrivateFields;
import java.lang.invoke.VarHandle;

/**
 * Each read of a shared string may decode a new copy, so a copy counts as the same as any equal
 * string. Other strings keep their identity. Not for programs.
 *
 * <p>A copy is marked in its own fields, which keeps nothing alive: it has a hash other than 0, and
 * yet {@code hashIsZero} is set. The JDK never leaves a string so, and reads that flag only while
 * the hash is 0.
 */
public final class StringCopies {
  private static final VarHandle HASH_IS_ZERO = PrivateFields.find(String.class, "hashIsZero");

  private StringCopies() {}

  /** Precedes the first string that the node decodes. */
  public static void start() {
    isMarked(mark(new String(new char[] {'a'}))); // Links both, while there is stack to spare.
    DecodedStrings.markWith(StringCopies::mark);
  }

  static String mark(String copy) {
    if (copy.hashCode() == 0) {
      return copy.isEmpty() ? "" : copy.intern();
    }
    HASH_IS_ZERO.set(copy, true);
    return copy;
  }

  static boolean areCopies(String one, String other) {
    return one.equals(other) && (isMarked(one) || isMarked(other));
  }

  private static boolean isMarked(String text) {
    return (boolean) HASH_IS_ZERO.get(text) && text.hashCode() != 0;
  }
}
