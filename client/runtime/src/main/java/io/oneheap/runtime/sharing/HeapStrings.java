package io.oneheap.runtime.sharing;

import io.oneheap.runtime.jvm.PrivateFields;
import java.lang.invoke.VarHandle;

/**
 * Gives a node one instance of each text that comes from the heap: the interned one, which is also
 * the literal. A string that this node stored stays itself for as long as its slot is cached. Not
 * for programs.
 *
 * <p>A string that a program has stored or read is marked in its own fields, which keeps nothing
 * alive: it has a hash other than 0, and yet {@code hashIsZero} is set. The JDK never leaves a
 * string so, and reads that flag only while the hash is 0.
 */
public final class HeapStrings {
  private static final VarHandle HASH_IS_ZERO = PrivateFields.find(String.class, "hashIsZero");

  private HeapStrings() {}

  /** Links what a read needs, while there is stack to spare. */
  public static void start() {
    isMarked(mark(new String(new char[] {'a'})));
  }

  /** Returns the instance that a program gets for a slot's string. */
  public static String read(String text) {
    return text.isEmpty() || isMarked(text) ? text : mark(text.intern());
  }

  /** Precedes the store of a string. If no equal one is interned, later reads all give this one. */
  @SuppressWarnings("ReturnValueIgnored")
  public static void storing(String text) {
    if (!text.isEmpty() && !isMarked(text)) {
      text.intern();
      mark(text);
    }
  }

  /** Tells whether a slot that held one of two strings could now give the other. */
  public static boolean areInterchangeable(String one, String other) {
    return isMarked(one) && isMarked(other) && one.equals(other);
  }

  private static String mark(String text) {
    if (!isMarked(text) && text.hashCode() != 0) {
      HASH_IS_ZERO.set(text, true);
    }
    return text;
  }

  private static boolean isMarked(String text) {
    return (boolean) HASH_IS_ZERO.get(text) && text.hashCode() != 0;
  }
}
