package io.oneheap.runtime.sharing;

import io.oneheap.protocol.DecodedStrings;
import io.oneheap.runtime.jvm.PrivateFields;
import io.oneheap.runtime.jvm.WeakIdentityMap;
import java.lang.invoke.VarHandle;
import java.util.Objects;

/**
 * Gives a node one instance of each text that comes from the heap: the interned one, which is also
 * the literal. A string that this node stored stays itself for as long as its slot is cached. Not
 * for programs.
 *
 * <p>A decoded string is interned only once a program reads it. Until then it is marked in its own
 * fields, which keeps nothing alive: it has a hash other than 0, and yet {@code hashIsZero} is set.
 * The JDK never leaves a string so. No string that another thread can see may be marked, since a
 * {@code hashCode} that is under way there would return 0.
 */
public final class HeapStrings {
  /** Apart, since a static initializer may note its strings long before any is decoded. */
  private static final class Mark {
    static final VarHandle HASH_IS_ZERO = PrivateFields.find(String.class, "hashIsZero");
  }

  /** For each stored string that is not the interned one, the one that is. */
  private static final WeakIdentityMap<String> INTERNED = new WeakIdentityMap<>(gone -> {});

  private HeapStrings() {}

  /** Precedes the first string that the node decodes. */
  public static void start() {
    read(mark(new String(new char[] {'a'}))); // Links both, while there is stack to spare.
    DecodedStrings.markWith(HeapStrings::mark);
  }

  /** Returns the instance that a program gets for a slot's string. */
  public static String read(String text) {
    return isMarked(text) ? unmark(text.intern()) : text;
  }

  /** Has a static string that was worked out stand for its text in the heap, as a literal does. */
  @SuppressWarnings("ReferenceEquality")
  static void noteConstant(String text) {
    String interned = text.intern();
    if (interned != text) {
      INTERNED.putIfAbsent(text, interned);
    }
  }

  /** Precedes the store of a string. If no equal one is interned, later reads all give this one. */
  public static void storing(String text) {
    noteConstant(unmark(text));
  }

  /** Tells whether a slot that held one of two strings could now give the other. */
  @SuppressWarnings("ReferenceEquality")
  public static boolean areInterchangeable(String one, String other) {
    return one.equals(other) && fetchedAs(one) == fetchedAs(other);
  }

  private static String fetchedAs(String text) {
    return Objects.requireNonNullElse(INTERNED.get(text), text);
  }

  private static String mark(String decoded) {
    if (decoded.hashCode() == 0) {
      return decoded.isEmpty() ? "" : decoded.intern();
    }
    Mark.HASH_IS_ZERO.set(decoded, true);
    return decoded;
  }

  private static String unmark(String text) {
    if (isMarked(text)) {
      Mark.HASH_IS_ZERO.set(text, false);
    }
    return text;
  }

  private static boolean isMarked(String text) {
    return (boolean) Mark.HASH_IS_ZERO.get(text) && text.hashCode() != 0;
  }
}
